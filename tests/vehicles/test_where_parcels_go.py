"""No restart, layout or factsheet changes where a parcel goes, or what the vehicle has to do on its way."""

import pytest
from msgspec import msgpack

from skerry.transfer.hardware import Lift
from tests.lif.layouts import cells, own, triangle
from tests.transfer.decks import deck_with
from tests.vehicles.habits import NoSensor, SensorLags, having
from tests.vehicles.rigs import Wired
from tests.vehicles.test_factsheets_and_states import CHARGER, actions
from tests.vehicles.test_habits_on_a_site import site_with
from tests.vehicles.test_routes import floor_of
from tests.vehicles.virtual_agv import Agv


class StartsBlind(Agv):
    blind_until = 0.0

    def loads(self):
        return [] if self.now < self.blind_until else super().loads()


def drop_is(moment, site):
    lift = site.vehicles[0].driver._file.deck.lift
    return lift and lift.delivers and (moment == "due" or site.agv.lift)


@pytest.mark.parametrize("moment", ["due", "running"])
@pytest.mark.parametrize("also", ["nothing", "cut", "long cut", "restart", "kill"])
@pytest.mark.parametrize(("load_sensor", "blind_s"), [(True, 1.5), (False, 1.5), (False, 40)])
def test_a_vehicle_that_restarts_and_says_empty_has_delivered_nothing(
    monkeypatch, moment, also, load_sensor, blind_s
):
    """Bug 1106."""

    def restart(blind_s):
        site.agv.blind_until = site.now + blind_s
        site.restart_the_vehicle()

    site = site_with(monkeypatch, having(StartsBlind, settings={"load_sensor": load_sensor}), "P")
    site.run(200, lambda: drop_is(moment, site))
    if "cut" in also:
        site.cut_the_link()
    if also == "kill":
        site.kill_the_robot()
    restart(blind_s + {"cut": 4, "long cut": 4, "kill": 2}.get(also, 0))
    site.agv.header_id += 1000 * (also == "long cut")
    if also == "restart":
        site.at(site.now + 1.4, lambda: restart(blind_s + 1))
    outcome = site.follow("P", for_s=400)
    if moment == "due" and also in ("nothing", "restart"):  # it drops, and its deck shows nothing from before
        assert (outcome, site.places["P"]) == (["unconfirmed"], "eject-0")
        return
    assert outcome == ["delivered"] or (outcome == ["unconfirmed"] and (blind_s > 3 or also == "kill"))
    site.run(100, lambda: not site.agv.aboard)
    assert site.places["P"] == ("eject-0" if outcome == ["delivered"] else "reject")


class FailsWithTheParcelAboard(Agv):
    def mark(self, action, status):
        is_first_pick = action["actionType"] == "pick" and [kind for kind, _ in self.lifts].count("pick") == 1
        super().mark(action, "FAILED" if is_first_pick and status == "FINISHED" else status)


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize(("sensor", "outcome"), [(SensorLags, "delivered"), (NoSensor, "unconfirmed")])
def test_a_pick_that_failed_is_ordered_again_only_if_a_sensor_shows_no_load(
    monkeypatch, sensor, outcome, is_killed
):
    """Bug 1129."""
    site = site_with(monkeypatch, having(FailsWithTheParcelAboard, sensor, lag_s=2.8), "P")
    site.run(60, lambda: site.agv.aboard)
    if is_killed:
        site.kill_the_robot()
    assert site.follow("P", for_s=400) == [outcome]
    site.submit("Q")
    assert site.follow("Q") == ["delivered"]


def test_a_pick_in_doubt_can_be_wanted_anew_after_the_reject_lane():
    """As it is if its belt still sees the parcel."""
    wired = Wired(having(FailsWithTheParcelAboard, NoSensor), triangle().floor())
    belt, chute = cells(wired.floor, "A", "B")
    assert wired.run(pick := Lift("1", "pick", belt, "induct-0"), 10, lambda pose: pose.restarted)
    assert not wired.reach(pick) and len(wired.agv.lifts) == 1
    assert wired.reach(Lift("2", "drop", chute, "reject")) and wired.reach(pick)


def with_parameters(sketch, node, **parameters):
    own(sketch.nodes[node])["actions"][0]["actionParameters"] = [
        {"key": key, "value": value} for key, value in parameters.items()
    ]
    return sketch


def taking(*keys, most=0):
    lifts = actions("pick", "drop", actionParameters=[{"key": key} for key in keys])
    limits = {"maxArrayLens": {"actions.actionsParameters": most}}
    return having(factsheet={"protocolFeatures": {"agvActions": lifts}, "protocolLimits": limits})


def drops_of(wired):
    """The parameters of a delivery, and those of a reject."""
    belt, chute = cells(wired.floor, "A", "B")
    for at, station in enumerate(("eject-0", "reject")):
        assert wired.reach(Lift(f"p{at}", "pick", belt, "induct-0"))
        assert wired.reach(Lift(f"d{at}", "drop", chute, station))
        (drop,) = wired.agv.orders[-1]["nodes"][-1]["actions"]
        yield {one["key"]: one["value"] for one in drop["actionParameters"]}


def test_a_reject_has_nothing_of_what_the_layout_says_of_the_chute():
    """Bug 1108."""
    sketch = with_parameters(triangle(), "B", stationName="CHUTE", side="left", lhd="top")
    sketch.stations["CHUTE"]["stationHeight"] = 1.5
    usual = {"stationType": "floor", "loadType": "EPAL", "lhd": "top"}
    assert list(drops_of(Wired(Agv, sketch.floor()))) == [
        usual | {"stationName": "CHUTE", "side": "left", "height": 1.5},
        usual | {"stationName": "reject"},
    ]


def test_nor_do_the_robots_own_parameters_overrule_it():
    wired = Wired(Agv, triangle().floor(), action_parameters={"stationName": "any"})
    assert [one["stationName"] for one in drops_of(wired)] == ["any", "reject"]


def test_a_vehicle_may_be_told_of_a_reject_in_its_own_words():
    settings = {"action_parameters": {"side": "left"}, "reject_parameters": {"side": "right"}}
    wired = Wired(taking("stationName", "side", "loadType", most=2), triangle().floor(), **settings)
    assert [one["side"] for one in drops_of(wired)] == ["left", "right"]


def stacked():
    sketch = triangle()
    sketch.track("A", sketch.node(sketch.at["B"], "HIGH"), "C")
    sketch.station("HIGH", "drop", "UPPER")
    return sketch


@pytest.mark.parametrize(
    ("kind", "sketch", "settings", "why"),
    [
        (taking("stationType", "loadType"), triangle(), {}, "takes no stationName: set reject_parameters"),
        (Agv, with_parameters(triangle(), "B", stationName="reject"), {}, "at B, a reject would be ordered"),
        (taking("side"), stacked(), {"reject_parameters": {"side": "right"}}, "at B and HIGH would be alike"),
    ],
)
def test_a_vehicle_that_cannot_be_told_where_a_parcel_goes_gets_no_work(caplog, kind, sketch, settings, why):
    wired = Wired(kind, sketch.floor(), **settings)
    wired.run(wired.floor.ejects[0], 5)
    assert (wired.pilot.fault(), wired.pose.stalled, wired.agv.orders) == ("factsheet", True, [])
    assert why in caplog.records[-1].why


def test_a_restarted_robot_knows_at_which_of_two_stacked_nodes_it_was_dropping():
    """Bug 1165."""
    wired = Wired(Agv, stacked().floor())
    for cell in cells(wired.floor, "B", "HIGH"):
        wired.memory.commit(
            {"deck": msgpack.encode(deck_with(None, Lift("1", "drop", cell, "eject-1"), cell))}
        )
        wired.agv.at, wired.agv.last_node, wired.agv.aboard = 12 + 0j, ("start-1", 0), 1
        wired.start()
        wired.agv.say()
        assert wired.reach(None) and wired.pose.cell == cell


class AtADoor(Agv):
    """The door stays shut until `is_mended`, and the vehicle then waits at it for a cancel."""

    is_mended, status, past_m, openings = False, "RUNNING", 0.0, 0

    def carry_out(self, kind):
        if kind != "openDoor":
            return super().carry_out(kind)
        self.openings += self.is_mended
        if not self.is_mended:
            self.at, self.past_m = self.at + self.past_m, 0.0
        return "FINISHED" if self.is_mended else self.status

    def drive(self, gap_s, tolerance_m=0.0):
        self.driving = False
        if not any(one["actionStatus"] == self.status for one in self.actions):
            super().drive(gap_s)


def with_a_door(kind):
    door = {"actionType": "openDoor", "requirementType": "REQUIRED"}
    own((sketch := triangle()).nodes["B"])["actions"].append(door)
    return Wired(kind, sketch.floor())


@pytest.mark.parametrize("how", ["killed", "fails"])
@pytest.mark.parametrize("then", ["drives on", "drops"])
@pytest.mark.parametrize("past_m", [0j, 0.2j])
def test_a_required_action_that_did_not_finish_is_ordered_again(how, then, past_m):
    """Bug 1112."""
    wired = with_a_door(having(AtADoor, status="FAILED" if how == "fails" else "RUNNING", past_m=past_m))
    belt, door, beyond = cells(wired.floor, *"ABC")
    aim = beyond if then == "drives on" else Lift("2", "drop", door, "eject-0")
    assert wired.reach(Lift("1", "pick", belt, "induct-0"))
    assert wired.run(aim, 30, lambda pose: wired.agv.last_node[0] == "B")
    if how == "killed":
        wired.kill()
        wired.start()
    wired.agv.is_mended = True
    assert wired.reach(aim) and wired.agv.openings == 1


def test_one_that_has_just_finished_does_not_delay_a_lift():
    wired = with_a_door(having(AtADoor, is_mended=True))
    next(drops_of(wired))
    assert wired.agv.openings == 1


def test_a_vehicle_that_is_only_checked_is_not_led_out_of_a_closed_aisle():
    """Bug 1113."""
    wired = Wired(Agv, floor := floor_of("E....S", "......"))
    assert wired.reach(8)
    (free := floor.free.copy()).flat[8] = False
    wired.floor = floor.with_free(free)
    wired.agv.got.clear()
    wired.start(may_move=False)
    wired.run(None, 10)
    assert (wired.pose.done, wired.pose.cell, wired.agv.orders) == (True, 8, [])


def test_nor_is_it_plugged_in():
    wired = Wired(Agv, CHARGER)
    wired.agv.percent = 30.0
    wired.start(may_move=False)
    wired.run(None, 10)
    assert {kind for _, kind, _ in wired.agv.got} == {"factsheetRequest", "stateRequest"}
