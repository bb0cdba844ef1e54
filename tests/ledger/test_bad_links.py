"""Bugs 475 and 535: one station whose link half worked stopped the ledgers of all the others."""

import math
from collections import Counter
from collections.abc import Callable
from random import Random

import pytest

from skerry.model.node_names import NodeId
from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.induct.fakes import FakeLink, Point

FAULTS = ("large datagrams", "delay", "loss", "cut one way", "cut from two")


class BadLinkSite(FakeSite):
    """Its last station, which holds every ledger and is the sequencer of one, can be given a bad link."""

    def __init__(self, inducts: int, monkeypatch: pytest.MonkeyPatch, seed: int = 0) -> None:
        self.fault, self.bad, self._rng = "", HOME + inducts - 1, Random(seed)
        self._barcodes = map(str, range(10**6))
        send = FakeLink.send

        def send_if_it_fits(link: FakeLink, to: NodeId, message: bytes) -> None:
            if not (self.fault == "large datagrams" and self.bad in (link.node, to) and len(message) > 672):
                send(link, to, message)

        monkeypatch.setattr(FakeLink, "send", send_if_it_fits)
        super().__init__(inducts, robots=0, fate=self._fate, queue=1000)
        self.sound = self.inducts[:-1]
        self.run(2)
        self.save_at(self.inducts, rounds=40, pause_s=0)

    def _fate(self, point: Point) -> float:
        ends = {point.node, point.to}
        if point.what != "wire" or self.bad not in ends:
            return 0.0
        is_lost = {
            "loss": self._rng.random() < 0.6,
            "cut one way": point.node == HOME,
            "cut from two": bool(ends & {HOME, HOME + 1}),
        }
        return math.inf if is_lost.get(self.fault) else 0.6 * (self.fault == "delay")

    def save_at(self, stations: list[NodeId], rounds: int, pause_s: float = 0.3) -> Counter[StatusCode]:
        codes: Counter[StatusCode] = Counter()
        for _ in range(rounds):
            for station in stations:
                codes[self.ask(station, "submit", TaskRequest(next(self._barcodes), EJECT)).code] += 1
            self.run(pause_s)
        return codes

    def return_with(self, fault: str) -> None:
        """The station has missed some tasks."""
        self.crash(self.bad)
        self.save_at(self.sound, rounds=40 * (len(self.inducts) > 3), pause_s=0)
        self.fault = fault
        self.start(self.bad)

    def is_whole(self) -> bool:
        healths = [self.get(station, "health") for station in self.inducts]
        return all(one.ready and one.mirrors_in_step == len(self.sound) for one in healths)

    def time_until(self, holds: Callable[[], bool]) -> float:
        began = self.now
        while not holds() and self.now < began + 60:
            self.run(0.01)
        return self.now - began


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("inducts", [4, 6])
def test_a_station_that_returns_with_a_bad_link_does_not_stop_the_others(
    monkeypatch: pytest.MonkeyPatch, inducts: int, fault: str
) -> None:
    site = BadLinkSite(inducts, monkeypatch)
    site.return_with(fault)
    assert site.save_at(site.sound, rounds=40).keys() == {StatusCode.SAVED}
    formed = site.counts["generation_formed"]
    assert site.save_at(site.sound, rounds=50).keys() == {StatusCode.SAVED}
    assert site.counts["generation_formed"] - formed <= (3 * inducts if fault == "large datagrams" else 0)
    site.fault = ""
    assert site.time_until(site.is_whole) < 9


@pytest.mark.parametrize("fault", FAULTS)
def test_the_mirrors_of_a_sequencer_with_a_bad_link_go_on_answering(
    monkeypatch: pytest.MonkeyPatch, fault: str
) -> None:
    site = BadLinkSite(6, monkeypatch)
    assert site.ask(site.bad, "submit", TaskRequest("p", EJECT)).code is StatusCode.SAVED
    site.return_with(fault)
    for mirror in site.sound * 10:
        site.run(0.5)
        assert site.ask(mirror, "read", site.bad, "p").code is StatusCode.OK


@pytest.mark.parametrize("fault", ["cut one way", "cut from two"])
def test_a_sequencer_that_is_cut_from_some_mirrors_takes_office(
    monkeypatch: pytest.MonkeyPatch, fault: str
) -> None:
    site = BadLinkSite(6, monkeypatch)
    site.return_with(fault)
    site.run(2)
    assert site.save_at([site.bad], rounds=20).keys() == {StatusCode.SAVED}


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("restarted", [slice(1), slice(6)], ids=["one", "all"])
def test_sound_stations_restart_while_another_has_a_bad_link(
    monkeypatch: pytest.MonkeyPatch, restarted: slice, fault: str
) -> None:
    """The bad station is in every generation, and its rows differ from the others'."""
    site = BadLinkSite(6, monkeypatch)
    site.cut.add(site.bad)
    site.save_at(site.sound, rounds=40, pause_s=0)
    site.fault, site.cut = fault, set()
    for station in site.inducts[restarted]:
        site.crash(station, for_s=0.1)
    site.run(30 if fault == "large datagrams" else 10)
    assert site.save_at(site.sound, rounds=40).keys() == {StatusCode.SAVED}


def _saves_through_a_restart(monkeypatch: pytest.MonkeyPatch, bad: NodeId) -> Counter[StatusCode]:
    """A running station falls behind and then loses large datagrams. Then a sound one restarts."""
    site, restarted = BadLinkSite(6, monkeypatch), HOME + 3
    site.bad, site.sound = bad, [station for station in site.inducts if station != bad]
    site.cut.add(bad)
    site.save_at(site.sound, rounds=40, pause_s=0)
    site.fault, site.cut = "large datagrams", set()
    assert site.save_at(site.sound, rounds=5).keys() == {StatusCode.SAVED}
    site.crash(restarted, for_s=0.1)
    return site.save_at([station for station in site.sound if station != restarted], rounds=10)


def test_a_restart_stops_nobody_if_the_station_with_a_bad_link_is_polled_last(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    assert _saves_through_a_restart(monkeypatch, bad=HOME + 5).keys() == {StatusCode.SAVED}


def test_nor_if_it_is_polled_first(monkeypatch: pytest.MonkeyPatch) -> None:
    assert _saves_through_a_restart(monkeypatch, bad=HOME).keys() == {StatusCode.SAVED}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_site_of_three_goes_on_once_the_link_is_mended(monkeypatch: pytest.MonkeyPatch, fault: str) -> None:
    """It commits on all three, so it can't do without the station."""
    site = BadLinkSite(3, monkeypatch)
    site.return_with(fault)
    site.run(20)
    site.fault = ""
    assert site.time_until(site.is_whole) < 2


@pytest.mark.parametrize("inducts", [3, 4, 6])
def test_a_station_that_returns_with_a_sound_link_is_let_in_at_once(
    monkeypatch: pytest.MonkeyPatch, inducts: int
) -> None:
    site = BadLinkSite(inducts, monkeypatch)
    for _ in range(5):
        site.return_with("")
        assert site.time_until(site.is_whole) < 0.2
