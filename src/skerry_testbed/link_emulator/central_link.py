"""Under `--strategy central`, this process replaces the link emulator: radios reach it and nothing else."""

import time

from skerry.model.node_names import NodeId
from skerry_testbed.baselines.central import Dispatcher
from skerry_testbed.machine.child_process import await_data
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.machine.system_calls import hear_bell, ring_bell

_GATHER_S = 0.002


class _Downlink:
    def __init__(self, run_context: RunContext) -> None:
        self._run_context = run_context

    def send(self, to: NodeId, message: bytes) -> None:
        shared_memory, place = self._run_context.shared_memory, self._run_context.fleet_setup.place[to]
        shared_memory.inboxes.put(place, message, 0.0)
        shared_memory.bell_rung[place] += 1
        ring_bell(self._run_context.bells[to])


def dispatch(run_context: RunContext) -> None:
    fleet_setup = run_context.fleet_setup
    dispatcher = Dispatcher(
        fleet_setup.floor,
        fleet_setup.scenario.fleet.handling_s,
        _Downlink(run_context),
        fleet_setup.equipment,
    )
    shared_memory = run_context.shared_memory
    shared_memory.ingress_sleeps[0] = True  # so that every frame rings the bell
    while not shared_memory.serving[0]:
        time.sleep(0.01)
    outboxes, now = shared_memory.outboxes, shared_memory.true_clock()
    while True:
        hear_bell(run_context.ingress_bell)
        frames, sender = [], -1
        while (sender := outboxes.next_unread(sender + 1)) < outboxes.count:
            frames += outboxes.take_all(sender)
        wake = dispatcher.step(now(), frames)
        time.sleep(_GATHER_S)
        await_data(run_context.ingress_bell, min(max(wake - now(), 0.0), 1.0))
