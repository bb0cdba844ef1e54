"""A pick that is ordered again must not get another parcel."""

from skerry.model.equipment import Equipment
from tests.induct.fakes import HOME
from tests.known_issues import expect, known_issue
from tests.vehicles.habits import having
from tests.vehicles.test_habits_on_a_site import site_with


@known_issue(1802, "the stand gives the second pick its next parcel")
def test_a_parcel_that_a_failed_pick_knocks_off_a_bare_stand_is_not_delivered(monkeypatch):
    kind = having(settings={"load_sensor": True})
    site = site_with(monkeypatch, kind, settings={}, equipment=Equipment(belt="fifo"))
    agv, end_lift = site.agv, site.agv.end_lift

    def fumble_once(action):
        if action["actionType"] == "pick" and site.places["P"] == "stand":
            agv.lift, site.places["P"] = None, "floor"
            agv.mark(action, "FAILED")
        else:
            site.vehicles[0].presented = "Q"  # it has moved up
            end_lift(action)

    agv.end_lift = fumble_once
    site.run(200, lambda: site.places["Q"] in ("eject-0", "reject"))
    site.run(2)
    assert site.places["P"] == "floor"
    expect(site.ask(HOME, "read", HOME, "P").status.state.value != "delivered", "it reads delivered")
