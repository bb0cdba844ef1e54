"""What choosing among chutes, and going from one to another, may cost."""

import math

import pytest

from skerry.model.ledger_rows import ServiceState
from skerry.model.tasks import StatusCode
from skerry.net.authenticated_channel import Channel
from skerry.net.wire.messages import ChuteChosen, ChuteState
from tests.induct.chute_site import ALL, FAR, MIDDLE, NEAR, ChuteSite
from tests.induct.fake_site import FIRST, HOME


def after_permits_in_turn(permits, send_on):
    """Each chute restarts once the carrier has left it, so every permit goes to another incarnation."""
    site = ChuteSite()
    for chute in ALL:
        site.hardware[chute].busy_until = math.inf
    site.hold_with_a_permit("p", *ALL)
    for turn in range(1, permits):
        last, chute = ALL[(turn - 1) % 3], ALL[turn % 3]
        send_on(site, chute)
        site.run(15)
        assert site.row().holders == {chute}
        site.restart(last)
        site.run(2)
    return site


def by_a_redirect(site, chute):
    assert site.ask(HOME, "redirect", "p", chute).code is StatusCode.OK


def by_full_chutes(site, chute):
    site.empty(chute)
    site.fill(*(other for other in ALL if other != chute))


@pytest.mark.parametrize("send_on", [by_a_redirect, by_full_chutes])
def test_a_parcel_can_change_its_chute_however_many_have_released_their_permits(send_on):
    site = after_permits_in_turn(10, send_on)
    site.free_the_gate()
    site.run(10)
    assert site.went_down("p") == NEAR


def test_released_permits_cast_no_doubt_on_a_lost_carrier():
    site = after_permits_in_turn(5, by_full_chutes)
    site.crash(0)
    site.run(400)
    assert site.outcome("p") == "carrier_lost"


@pytest.mark.parametrize("has_crashed", [False, True])
def test_a_round_that_is_closed_just_as_a_permit_is_granted_is_not_forgotten_before_its_release(has_crashed):
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR, MIDDLE)
    closed_by_a_mirror = site.row(FIRST).with_round_closed()
    site.call(FIRST, lambda node, now: node._held[HOME].ledger.write(closed_by_a_mirror))
    if has_crashed:
        site.restart(NEAR, "empty")
    site.fill(NEAR)
    site.run(400)
    expected = ("unconfirmed", []) if has_crashed else ("delivered", ["p"])
    assert (site.outcome("p"), site.delivered) == expected


def test_a_choice_of_chute_is_not_announced_again_and_again_while_the_ledger_cannot_commit(monkeypatch):
    site, send, hints = ChuteSite(robots=0), Channel.send, []

    def count(self, to, message):
        hints.append(isinstance(message, ChuteChosen))
        send(self, to, message)

    site.sort("p", NEAR, FAR)
    site.cut.add(FIRST)
    site.submit("q", NEAR)
    site.run(10)
    monkeypatch.setattr(Channel, "send", count)
    site.fill(NEAR)
    site.run(10)
    assert sum(hints) <= 2, sum(hints)


def test_a_late_copy_of_a_full_chutes_news_does_not_put_it_out_of_service():
    site = ChuteSite(robots=0)

    def hear(number, full):
        state = ChuteState(number, full, ServiceState(NEAR), True, 700.0 * full, 0.0)
        site.call(
            HOME,
            lambda node, now: node._chutes.on_state(NEAR, site.nodes[NEAR]._wire.incarnation, state, now),
        )

    hear(2, False)
    site.run(10)
    hear(1, True)
    assert not site.nodes[HOME]._chutes.is_out_of_service(NEAR), "it has been emptied"
