"""Found by the fuzzer: a few messages that were lost at the wrong moment kept a ledger shut."""

import math
from collections.abc import Callable
from random import Random
from typing import Any

import pytest

from skerry.ledger.generation_acceptor import Acceptor
from skerry.model.node_names import NodeId
from skerry.model.tasks import StatusCode
from skerry.net.authenticated_channel import Channel
from skerry.net.wire import replication as wired
from skerry.net.wire.messages import Wire
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.induct.fakes import DiskFate

A, B = HOME + 1, HOME + 2
Lose = Callable[[Callable[[NodeId, NodeId, Any], bool]], None]


@pytest.fixture
def lose(monkeypatch: pytest.MonkeyPatch) -> Lose:
    """Takes a test of sender, receiver and message. From then on, the messages that pass it are lost."""
    send = Channel.send

    def set_test(is_lost: Callable[[NodeId, NodeId, Any], bool]) -> None:
        def send_or_lose(wire: Wire, to: NodeId, message: Any) -> None:
            if not is_lost(wire._me, to, message):
                send(wire, to, message)

        monkeypatch.setattr(Channel, "send", send_or_lose)

    return set_test


def of_home(message: Any, *kinds: type) -> bool:
    return type(message) in kinds and message.owner == HOME


@pytest.mark.parametrize(("inducts", "slow", "lost"), [(3, 1, 1), (4, 1, 2), (6, 2, 2)])
def test_mirrors_that_are_slow_at_the_founding_are_not_later_taken_for_lost_disks(
    lose: Lose, inducts: int, slow: int, lost: int
) -> None:
    stations = range(HOME, HOME + inducts)
    lose(lambda _, to, message: to in stations[-slow:] and getattr(message, "owner", None) == HOME)
    site = FakeSite(inducts, robots=0)
    site.run(3)
    for station in stations[:lost]:
        site.crash(station, "empty", for_s=0.1)
    lose(lambda *_: False)
    site.run(5)
    assert (site.submit("p"), site.counts["ledger_damaged"]) == (StatusCode.SAVED, 0)


def test_a_new_station_soon_greets_again_one_that_it_hears(lose: Lose) -> None:
    answers = iter(range(8))

    def is_lost(sender: NodeId, to: NodeId, message: object) -> bool:
        is_answer = (sender, to) == (A, HOME) and isinstance(message, wired.HelloReply)
        return is_answer and next(answers, None) is not None

    lose(is_lost)
    site = FakeSite(4, robots=0)
    for _ in range(10):
        site.call(A, lambda node, _: node._wire.send(HOME, wired.Hello()))
        site.run(0.1)
    site.cut.add(A)
    assert site.submit("p") is StatusCode.SAVED


@pytest.mark.parametrize(("hosts", "disk"), [("aba", "empty"), ("aba", "kept"), ("abcd", "kept")])
def test_a_site_starts_within_two_seconds_on_a_lossy_wire(hosts: str, disk: DiskFate) -> None:
    """Greetings and proposals backed off, so a start took up to 5 s, and the next fault caught it unready."""
    site, rng = FakeSite(len(hosts), robots=0, hosts=hosts), Random(0)
    site.fate = lambda point: math.inf if rng.random() < 0.2 else 0.002
    for _ in range(40):
        site.run(1)
        for station in site.inducts:
            site.crash(station, disk, for_s=0.1)
        site.run(2.1)
        assert {site.get(station, "health").phase for station in site.inducts} == {"serving"}


def test_a_ledger_that_stands_still_does_not_back_off_from_a_mirror(lose: Lose) -> None:
    tries = iter(range(5))

    def is_lost(sender: NodeId, to: NodeId, message: Any) -> bool:
        is_due = of_home(message, wired.Replicate) and message.header.epoch > 0
        return is_due and (sender, to) == (A, HOME) and next(tries, None) is not None

    lose(is_lost)
    site = FakeSite(3, robots=0)
    site.run(0.4)
    assert next(tries, None) is None and site.get(HOME, "health").phase == "serving"


def test_a_new_plan_does_not_end_the_wait_for_an_eject_station() -> None:
    site = FakeSite(3, robots=0, hosts="aba")
    site.run(1)
    site.crash(EJECT)
    site.restart(HOME)
    site.run(3)
    site.call(HOME, lambda station, _: station._ledgers.on_plan(site.config.hosts, 60))
    site.run(10)
    assert site.get(HOME, "health").phase != "serving"
    site.start(EJECT)
    site.run(1)
    assert site.get(HOME, "health").phase == "serving"


def test_a_replica_that_is_offered_its_generation_again_says_again_that_it_has_it(lose: Lose) -> None:
    """Each mirror's first word to the proposer is lost, and so are all its replies."""
    heard: set[NodeId] = set()

    def is_lost(sender: NodeId, to: NodeId, message: Any) -> bool:
        if not of_home(message, wired.Replicate) or to != HOME:
            return False
        is_first = sender not in heard
        heard.add(sender)
        return is_first or message.purpose is wired.Purpose.REPLY

    lose(is_lost)
    site = FakeSite(3, robots=0)
    site.run(0.5)
    assert site.nodes[HOME]._ledgers.own.recovered


def test_a_replica_that_was_left_out_of_a_generation_does_not_wait_out_its_patience(
    lose: Lose, monkeypatch: pytest.MonkeyPatch
) -> None:
    site = FakeSite(5, robots=0)
    site.run(2)
    monkeypatch.setattr(Acceptor, "patience_s", 8.0)  # as after four proposals that came to nothing
    lose(lambda sender, _, message: sender == HOME and of_home(message, wired.Promise))
    site.restart(B)
    lose(lambda *_: False)
    site.run(2)
    assert site.submit("p") is StatusCode.SAVED
