"""Under `--strategy central`, this process stands where the mast would: radios reach it, and nothing else."""

import time
from contextlib import suppress

import msgspec

from skerry.harness.children import await_data
from skerry.harness.mast import SENT
from skerry.harness.stage import LOOPBACK, Stage
from skerry.hub.names import NodeId
from skerry.world.central import Dispatcher

_GATHER_S = 0.002
_DRAIN_LIMIT = 4096


class _Downlink:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage

    def send(self, to: NodeId, message: bytes) -> None:
        port = self._stage.panel.radio_port[self._stage.cast.place[to]]
        with suppress(OSError):
            self._stage.mast_socket.sendto(msgspec.msgpack.encode([message]), (LOOPBACK[0], port))


def dispatch(stage: Stage) -> None:
    dispatcher = Dispatcher(stage.cast.floor, stage.cast.scenario.fleet.handling_s, _Downlink(stage))
    while not stage.panel.serving[0]:
        time.sleep(0.01)
    sock, now = stage.mast_socket, stage.panel.true_clock()
    while True:
        frames = []
        with suppress(BlockingIOError):
            for _ in range(_DRAIN_LIMIT):
                frames.append(sock.recv(1 << 16)[SENT.size :])
        wake = dispatcher.step(now(), frames)
        time.sleep(_GATHER_S)
        await_data(sock.fileno(), min(max(wake - now(), 0.0), 1.0))
