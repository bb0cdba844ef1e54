"""How two machines measure the offset of their clocks, over loopback and on time that the test sets."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from skerry_testbed.link_emulator import radio_forwarding
from skerry_testbed.link_emulator.radio_forwarding import KEEPALIVE_S, RadioForwarder
from skerry_testbed.machine.addresses import Machines
from tests.process.tiny_floor import loopback_hosts, run_context_in


class Pair:
    def __init__(self, folder: Path, patch: pytest.MonkeyPatch) -> None:
        self.now, self.ahead_s, self._reading = 0.0, 50.0, 0.0
        patch.setattr(radio_forwarding, "time", SimpleNamespace(monotonic=lambda: self._reading))
        addresses = tuple((host, 7400) for host in loopback_hosts(2).split(","))
        machines = [Machines(place, addresses, addresses[place][0], bytes(32)) for place in (0, 1)]
        contexts = [run_context_in(folder, machines=one) for one in machines]
        self._leader, self._follower = map(RadioForwarder, contexts)
        self.known = contexts[1].shared_memory

    def talk(self, for_s: float, backlog_s: float = 0.0) -> None:
        """A datagram takes 1 ms. The second machine, whose clock is ahead, reads it `backlog_s` later."""
        for _ in range(round(for_s / (2 * KEEPALIVE_S))):
            self.now += 2 * KEEPALIVE_S
            for call, after_s in (
                (self._leader.flush, 0.0),
                (self._follower.flush, self.ahead_s),
                (self._leader.receive, 0.001),
                (self._follower.receive, self.ahead_s + 0.001 + backlog_s),
            ):
                self._reading = self.now + after_s
                call()


def test_a_backlog_does_not_move_a_machines_clock(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    pair = Pair(tmp_path, monkeypatch)
    pair.talk(1)
    pair.talk(60, backlog_s=0.2)
    assert pair.known.offset_s[0] == pytest.approx(50.0, abs=0.001)
    assert 0.002 < pair.known.error_s[0] < 0.02


def test_but_a_clock_that_has_changed_is_followed(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    pair = Pair(tmp_path, monkeypatch)
    pair.talk(1)
    pair.ahead_s = 80.0
    pair.talk(6, backlog_s=0.02)
    assert abs(pair.known.offset_s[0] - 80.0) <= pair.known.error_s[0] < 0.02
