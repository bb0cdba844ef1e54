"""What choosing among chutes, and going from one to another, may cost."""

from skerry.model.ledger_rows import ServiceState
from skerry.model.node_names import Kind
from skerry.net.authenticated_channel import Channel
from skerry.net.wire.messages import ChuteChosen, ChuteState
from tests.induct.chute_site import FAR, NEAR, ChuteSite
from tests.induct.fake_site import FIRST, HOME
from tests.known_issues import expect, known_issue


@known_issue(762, "released permits go on filling a row's four places")
def test_a_parcel_can_change_its_chute_once_four_have_released_their_permits():
    site = ChuteSite()
    site.sort("p", NEAR)
    row = site.row()
    for incarnation, chute in enumerate(range(Kind.EJECT, Kind.EJECT + 4), 1):
        assert not row.holders
        row = row.with_permit(chute, incarnation, 1).with_released(chute, ((incarnation, 1),))
    expect(not row.holders, row.holders)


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
