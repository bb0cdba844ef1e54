"""Under `--strategy central`, this process is the dispatcher. The link emulator carries only traffic."""

import time

from skerry.model.node_names import NodeId
from skerry_testbed.baselines.central import Dispatcher
from skerry_testbed.machine.child_process import await_data
from skerry_testbed.machine.rings import Rings
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.machine.system_calls import hear_bell, ring_bell

_GATHER_S = 0.002


class _Downlink:
    def __init__(self, run_context: RunContext, orders: Rings) -> None:
        self._run_context, self._orders = run_context, orders

    def send(self, to: NodeId, message: bytes) -> None:
        self._orders.put(self._run_context.fleet_setup.place[to], message, 0.0)
        ring_bell(self._run_context.bells[to])


def dispatch(run_context: RunContext) -> None:
    fleet_setup, link = run_context.fleet_setup, run_context.dispatcher
    assert link is not None
    dispatcher = Dispatcher(
        fleet_setup.floor,
        fleet_setup.scenario.fleet.handling_s,
        _Downlink(run_context, link.orders),
        fleet_setup.equipment,
    )
    shared_memory = run_context.shared_memory
    while not shared_memory.serving[0]:
        time.sleep(0.01)
    reports, now = link.reports, shared_memory.true_clock()
    while True:
        hear_bell(link.bell)
        frames, sender = [], -1
        while (sender := reports.next_unread(sender + 1)) < reports.count:
            frames += reports.take_all(sender)
        wake = dispatcher.step(now(), frames)
        time.sleep(_GATHER_S)
        await_data(link.bell, min(max(wake - now(), 0.0), 1.0))
