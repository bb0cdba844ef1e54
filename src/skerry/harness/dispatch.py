"""Under `--strategy central`, this process replaces the link emulator: radios reach it and nothing else."""

import time
from contextlib import suppress

from skerry.harness.children import await_data
from skerry.harness.emulated_radio import SENT, Datagram, Downlink, send_all, socket_number
from skerry.harness.stage import Stage
from skerry.hub.names import NodeId
from skerry.world.central import Dispatcher

_GATHER_S = 0.002
_DRAIN_LIMIT = 4096


class _Downlink:
    def __init__(self, stage: Stage) -> None:
        self._place = stage.cast.place
        self._downlink = Downlink(stage)
        self._sock = stage.emulator_socket

    def send(self, to: NodeId, message: bytes) -> None:
        datagrams: list[Datagram] = []
        self._downlink.pack(socket_number(self._place[to], urgent=True), [message], datagrams)
        send_all(self._sock, datagrams)


def dispatch(stage: Stage) -> None:
    cast = stage.cast
    dispatcher = Dispatcher(cast.floor, cast.scenario.fleet.handling_s, _Downlink(stage), cast.equipment)
    while not stage.panel.serving[0]:
        time.sleep(0.01)
    sock, now = stage.emulator_socket, stage.panel.true_clock()
    while True:
        frames = []
        with suppress(BlockingIOError):
            for _ in range(_DRAIN_LIMIT):
                frames.append(sock.recv(1 << 16)[SENT.size :])
        wake = dispatcher.step(now(), frames)
        time.sleep(_GATHER_S)
        await_data(sock.fileno(), min(max(wake - now(), 0.0), 1.0))
