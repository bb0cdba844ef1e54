"""Under `--strategy central`, this process replaces the link emulator: radios reach it and nothing else."""

import time
from contextlib import suppress

from skerry.model.node_names import NodeId
from skerry_testbed.baselines.central import Dispatcher
from skerry_testbed.link_emulator.downlink import Downlink, Frames, socket_number
from skerry_testbed.link_emulator.node_radio import SENT
from skerry_testbed.machine.child_process import await_data
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.machine.system_calls import send_on_loopback

_GATHER_S = 0.002
_DRAIN_LIMIT = 4096


class _Downlink:
    def __init__(self, run_context: RunContext) -> None:
        self._place = run_context.fleet_setup.place
        self._downlink = Downlink(run_context)
        self._sock = run_context.emulator_socket

    def send(self, to: NodeId, message: bytes) -> None:
        frames = Frames()
        frames.add(message)
        self._downlink.begin()
        self._downlink.pack(socket_number(self._place[to], waking=True), frames)
        send_on_loopback(self._sock.fileno(), self._downlink.batch, self._downlink.size)


def dispatch(run_context: RunContext) -> None:
    fleet_setup = run_context.fleet_setup
    dispatcher = Dispatcher(
        fleet_setup.floor,
        fleet_setup.scenario.fleet.handling_s,
        _Downlink(run_context),
        fleet_setup.equipment,
    )
    while not run_context.shared_memory.serving[0]:
        time.sleep(0.01)
    sock, now = run_context.emulator_socket, run_context.shared_memory.true_clock()
    while True:
        frames = []
        with suppress(BlockingIOError):
            for _ in range(_DRAIN_LIMIT):
                frames.append(sock.recv(1 << 16)[SENT.size :])
        wake = dispatcher.step(now(), frames)
        time.sleep(_GATHER_S)
        await_data(sock.fileno(), min(max(wake - now(), 0.0), 1.0))
