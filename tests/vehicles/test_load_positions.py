"""A VDA 5050 vehicle with two load positions, under the real transfer protocol and on explicit time."""

from types import SimpleNamespace

import pytest

from skerry.model.errors import BadInput
from skerry.model.evidence import ParcelEvidence
from skerry.model.ports import UNKNOWN_PARCEL
from skerry.model.vehicle_faults import VehicleFault
from skerry.runtime.config_files import Vda5050, convert
from skerry.transfer.hardware import Lift
from tests.transfer.test_positions import EJECT, FLOOR, HOME, Rig
from tests.vehicles.rigs import Wired
from tests.vehicles.two_decks import NAMES, TwoDecks

UNKNOWN = UNKNOWN_PARCEL.task


class AgvRig(Rig):
    """Its chute only counts, so nothing but the vehicle's word tells one parcel from another."""

    def __init__(self, kind=TwoDecks, **settings):
        self._kind, self._settings, self.wired, self.state = kind, settings, None, None
        super().__init__()
        self.run(5)

    def start(self):
        if self.wired:
            self.wired.start()
        else:
            self.wired = Wired(self._kind, FLOOR, 0j, self.memory, **self._settings)
            self.agv, self.left = self.wired.agv, self.body
            self.agv.leave_load = self._leave
        pilot = self.wired.pilot
        self.body = SimpleNamespace(speed_m_s=2.0, pursue=pilot.pursue, fault=pilot.fault)
        super().start()

    def _leave(self, load, station, _name):
        (self.left.rejected if station == "reject" else self.left.in_the_chute).append(load)

    def run(self, seconds):
        for _ in range(round(seconds * 10)):
            self.wired.tick(self.now + 0.1)
            super().run(0.1)

    def restart(self):
        self.wired.kill()
        self.vehicle = None
        self.run(2)
        self.start()
        self.run(5)

    def pick(self, *tasks):
        for task in tasks:
            self.agv.take_load = lambda _, task=task: task
            assert self.begin_pick(task)
            self.run(3)
        return self

    def at_the_chute(self):
        self.drive_to(EJECT).run(4)
        return self

    def deliver(self, task):
        return self.begin_drop(task) and self.is_delivered(task)

    def deliverable(self):
        """A parcel that may have gone down a wrong chute keeps its label, and is marked."""
        known = (one for one in self.state.loads if one.label != UNKNOWN_PARCEL)
        return [one.label.task for one in known if ParcelEvidence.MISTAKEN not in one.evidence]

    def lifts_ordered(self):
        actions = (one for order in self.agv.orders for node in order["nodes"] for one in node["actions"])
        return [{one["key"]: one["value"] for one in action["actionParameters"]} for action in actions]


def variant(**traits):
    return type("Variant", (TwoDecks,), traits)


def taking(*keys):
    parameters = [{"key": key} for key in ("stationName", *keys)]
    actions = [{"actionType": kind, "actionParameters": parameters} for kind in ("pick", "drop")]
    instants = [{"actionType": kind} for kind in ("stateRequest", "cancelOrder")]
    return {"protocolFeatures": {"agvActions": actions + instants}}


@pytest.mark.parametrize(
    ("traits", "settings"),
    [
        ({}, {"action_parameters": {"lhd": "front"}}),
        ({"version": 3, "device_key": "loadHandlingDevice"}, {"version": "3.0.1"}),
        ({"version": 3, "factsheet": taking("lhd")}, {"version": "3.0.1"}),
        ({"loads": lambda agv: TwoDecks.loads(agv) or None}, {}),
    ],
    ids=["a setting can't overrule it", "3.0.1", "the factsheet's name", "silent while it is empty"],
)
def test_each_lift_names_its_position(traits, settings):
    rig = AgvRig(variant(**traits), **settings).pick("A", "B")
    assert rig.agv.on == {"front": "A", "back": "B"}
    rig.at_the_chute()
    assert rig.deliver("B") and rig.left.in_the_chute == ["B"]
    rig.run(4)
    assert rig.deliver("A") and rig.left.in_the_chute == ["B", "A"]
    assert all(len({"lhd", "loadHandlingDevice"} & {*lift}) == 1 for lift in rig.lifts_ordered())


@pytest.mark.parametrize("after", ["the first pick", "the second pick", "the first drop"])
def test_a_restart_of_the_robot_costs_no_parcel(after):
    """The vehicle still shows that lift, but not on which position it was."""
    rig = AgvRig()
    steps = {
        "the first pick": lambda: rig.pick("A"),
        "the second pick": lambda: rig.pick("B"),
        "the first drop": lambda: rig.at_the_chute().deliver("B"),
    }
    for name, step in steps.items():
        assert step()
        if name == after:
            rig.restart()
    rig.run(4)
    assert rig.deliver("A")
    assert (rig.left.in_the_chute, rig.wired.pilot.fault()) == (["B", "A"], None)


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_drop_in_which_the_robot_dies_is_judged_by_its_own_position(has_ended):
    rig = AgvRig().pick("A", "B").at_the_chute()
    assert rig.begin_drop("B") and rig.agv.lift
    if has_ended:
        rig.agv.end_lift(rig.agv.lift[0])
    rig.restart()
    assert rig.is_delivered("B", 20) or rig.deliver("B")
    assert (rig.left.in_the_chute, rig.aboard) == (["B"], {0: "A"})


@pytest.mark.parametrize("dies", [False, True])
def test_a_drop_from_the_wrong_position_is_no_delivery(dies):
    rig = AgvRig().pick("A", "B").at_the_chute()
    rig.agv.uses = "front"
    assert rig.begin_drop("B")
    if dies:
        rig.agv.end_lift(rig.agv.lift[0])
        rig.restart()
    assert not rig.is_delivered("B")
    assert rig.left.in_the_chute == ["A"]
    assert not rig.deliverable() and not rig.begin_drop("A")
    assert rig.wired.pilot.fault() is VehicleFault.LOAD_SENSOR


@pytest.mark.parametrize("restarted", ["vehicle", "robot", "vehicle and robot"])
def test_a_parcel_that_may_be_in_a_chute_keeps_its_doubt_through_a_restart(restarted):
    rig = AgvRig().pick("A", "B").at_the_chute()
    rig.agv.uses = "front"
    assert rig.begin_drop("B") and not rig.is_delivered("B") and rig.left.in_the_chute == ["A"]
    assert rig.aboard[0] == "A"
    if "vehicle" in restarted:
        rig.agv.restart()
        rig.agv.say()
        rig.run(10)
    if "robot" in restarted:
        rig.restart()
    assert rig.aboard == {0: "A", 1: UNKNOWN} and ParcelEvidence.MISTAKEN in rig.state.loads[0].evidence
    assert not rig.begin_drop("A")


@pytest.mark.parametrize("unique_load_ids", [False, True])
def test_a_drop_after_which_its_parcel_lies_on_the_other_position_is_no_delivery(unique_load_ids):
    """Like a conveyor, it lets go of the front load and moves the back one up. Only the names show that."""

    def loads(agv):
        return [{"loadPosition": name, "loadId": f"tote-{ord(load)}"} for name, load in agv.on.items()]

    def end_lift(agv, action):
        if action["actionType"] == "drop":
            agv.on = dict(zip(NAMES, reversed(agv.on.values()), strict=True))
        TwoDecks.end_lift(agv, action)

    rig = AgvRig(variant(loads=loads, end_lift=end_lift), unique_load_ids=unique_load_ids)
    assert not rig.pick("A", "B").at_the_chute().deliver("B")
    assert (rig.left.in_the_chute, rig.aboard[0]) == (["A"], UNKNOWN)


def test_a_drop_that_empties_both_positions_delivers_no_other_parcel():
    rig = AgvRig().pick("A", "B").at_the_chute()
    assert rig.begin_drop("B")
    rig.left.in_the_chute.append(rig.agv.on.pop("front"))
    rig.run(20)
    assert not rig.deliverable()
    assert not rig.deliver("A")


def test_a_pick_onto_the_wrong_position_is_carried_to_no_chute():
    rig = AgvRig()
    rig.agv.uses = "back"
    rig.pick("A").run(20)
    assert "A" not in rig.aboard.values()
    assert rig.wired.pilot.fault() is VehicleFault.LOAD_SENSOR


@pytest.mark.parametrize(
    "loads", [lambda agv: [{}] * len(agv.on), lambda agv: None], ids=["no names", "no loads"]
)
def test_a_vehicle_that_cannot_say_where_its_loads_are_gets_one_position(loads):
    has_sensor = loads(SimpleNamespace(on={})) is not None
    wired = Wired(variant(loads=loads), FLOOR, load_sensor=has_sensor)
    assert wired.reach(Lift("a1", "pick", FLOOR.cell_of(HOME), "induct-0"))
    assert not any(one.loaded for one in wired.pose.positions)
    if has_sensor:
        rig = AgvRig(variant(loads=loads)).pick("A")
        assert (rig.aboard, rig.state.room, rig.begin_pick("B")) == ({0: "A"}, 0, False)
        assert rig.at_the_chute().deliver("A")


@pytest.mark.parametrize("names", [("front", "front"), ("front", "roof"), ("front", ""), ("", "")])
def test_stacked_and_misplaced_loads_stop_it_and_are_no_longer_known(names, caplog):
    rig = AgvRig().pick("A", "B").at_the_chute()
    rig.agv.loads = lambda: [{"loadPosition": name} for name in names]
    rig.run(10)
    assert rig.wired.pilot.fault() is VehicleFault.LOAD_SENSOR
    assert any("load_positions" in getattr(record, "why", "") for record in caplog.records)
    assert not rig.begin_drop("A") and not rig.left.in_the_chute
    del rig.agv.loads
    rig.run(10)
    assert (rig.aboard, rig.wired.pilot.fault()) == ({0: UNKNOWN, 1: UNKNOWN}, None)
    for _ in names:
        rig.vehicle.reject(UNKNOWN)
        rig.run(10)
    assert (sorted(rig.left.rejected), rig.aboard) == (["A", "B"], {})


def test_a_load_need_name_no_position_while_it_moves():
    def loads(agv):
        return TwoDecks.loads(agv) + [{}] * bool(agv.lift and agv.lift[0]["actionType"] == "pick")

    assert AgvRig(variant(loads=loads)).pick("A", "B").aboard == {0: "A", 1: "B"}


@pytest.mark.parametrize(
    ("sheet", "words"),
    [
        ({"loadSpecification": {"loadPositions": ["front", "rear"]}}, "front, rear"),
        (taking(), "takes no lhd"),
        ({"protocolLimits": {"maxArrayLens": {"actions.actionsParameters": 1}}}, "takes no lhd"),
    ],
)
def test_a_factsheet_that_contradicts_the_positions_rules_out_work(sheet, words, caplog):
    rig = AgvRig(variant(factsheet=sheet))
    assert rig.wired.pilot.fault() is VehicleFault.FACTSHEET
    assert any(words in getattr(record, "why", "") for record in caplog.records)
    assert not rig.begin_pick("A")


@pytest.mark.parametrize("names", [["a", "a"], [""], list("abcde")])
def test_bad_names_are_refused(names, tmp_path):
    table = {"broker": "b:1", "manufacturer": "m", "serial_number": "s", "load_positions": names}
    with pytest.raises(BadInput, match="load_positions"):
        convert(table, Vda5050, tmp_path)


@pytest.mark.parametrize(
    ("settings", "deliverable"),
    [({"unique_load_ids": True}, ["B"]), ({"load_id_is_barcode": True}, ["B"]), ({}, [])],
)
def test_a_parcel_that_falls_off_leaves_no_doubt_of_one_whose_name_is_shown(settings, deliverable):
    """Bug 4066."""

    def loads(agv):
        return [{"loadPosition": name, "loadId": load} for name, load in agv.on.items()]

    rig = AgvRig(variant(loads=loads), **settings).pick("A", "B")
    del rig.agv.on["front"]
    rig.run(10)
    assert rig.deliverable() == deliverable
    assert rig.at_the_chute().deliver("B") == bool(deliverable)


@pytest.mark.parametrize(("settings", "deliverable"), [({"load_id_is_barcode": True}, ["B"]), ({}, [])])
def test_nor_does_one_that_falls_in_a_drop_that_fails(settings, deliverable):
    """Bug 4296."""

    def loads(agv):
        return [{"loadPosition": name, "loadId": load} for name, load in agv.on.items()]

    def end_lift(agv, action):
        if action["actionType"] == "pick" or "front" not in agv.on:
            return TwoDecks.end_lift(agv, action)
        del agv.on["front"]
        agv.lift = None
        return agv.mark(action, "FAILED")

    rig = AgvRig(variant(loads=loads, end_lift=end_lift), **settings).pick("A", "B")
    assert not rig.at_the_chute().deliver("A")
    rig.run(10)
    assert rig.deliverable() == deliverable


@pytest.mark.parametrize(
    "limits", [{"maxStringLens": {"loadIdLen": 3}}, {"maximumStringLengths": {"maximumLoadIdLength": 3}}]
)
def test_the_factsheet_says_how_much_of_a_barcode_is_reported(limits):
    """Bug 4065."""

    def loads(agv):
        return [{"loadPosition": name, "loadId": load[:3]} for name, load in agv.on.items()]

    rig = AgvRig(variant(loads=loads, factsheet={"protocolLimits": limits}), load_id_is_barcode=True)
    assert rig.pick("PARCEL").at_the_chute().deliver("PARCEL")
