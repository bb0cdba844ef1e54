"""Vehicles with habits carry parcels between real stations, on virtual time. Every answer is checked."""

from itertools import dropwhile
from random import Random

import pytest

from skerry.model.vehicle_faults import VehicleFault
from tests.induct.fakes import HOME
from tests.vehicles import habits
from tests.vehicles.habits import HABITS, having
from tests.vehicles.rigs import AgvSite
from tests.vehicles.virtual_agv import Agv

EACH_VERSION = pytest.mark.parametrize("version", [2, 3])
# With both habits of such a pair, a vehicle would never tell what came of a lift.
MUTE_PAIRS = (
    (habits.NoSensor, habits.OmitsEmptyLoads),
    (habits.IgnoresRequests, habits.OnlyAnswers),
    (habits.ForgetsCancelledOrders, habits.WaitsForARetry),
)
OF_LIFTS = [
    *(habits.NoSensor, habits.OmitsEmptyLoads, habits.SensorLags, habits.AlwaysEmpty),
    *(habits.ForgetsEndedOrders, habits.NeverSaysFinished, habits.ForgetsCancelledOrders),
    *(habits.DropsEndedActions, habits.IgnoresRequests, habits.OnlyAnswers, habits.LosesMessages),
    *(habits.FinishesCancelledLifts, habits.FailsEveryOtherLift),
]
FAULTS = (
    AgvSite.kill_the_robot,
    AgvSite.restart_the_vehicle,
    AgvSite.cut_the_link,
    AgvSite.take_it_in_hand,
    AgvSite.restore_an_old_deck_file,
)


def site_with(monkeypatch, kind, parcels="PQ", **more):
    """Only a belt that sees its parcel can have a failed pick repeated."""
    more.setdefault("belt_sees", issubclass(kind, habits.FailsEveryOtherLift))
    site = AgvSite(monkeypatch, kind, **more)
    for parcel in parcels:
        site.submit(parcel)
    return site


def since_the_first_pick(site):
    """Its lifts, without a new vehicle's drop at the reject lane."""
    return list(dropwhile(lambda lift: lift[0] != "pick", site.agv.lifts))


@EACH_VERSION
@pytest.mark.parametrize("habit", [*HABITS, habits.NeverSaysFinished])
def test_a_vehicle_with_a_habit_delivers_through_a_kill_of_its_robot(monkeypatch, habit, version):
    site = site_with(monkeypatch, having(habit, version=version))
    site.run(200, lambda: site.agv.aboard and site.agv.at.real > 3)
    assert site.places["P"] == 0
    site.kill_the_robot()
    assert site.follow("P", "Q") == ["delivered"] * 2
    assert [kind for kind, station in site.agv.lifts if station != "reject"] == ["pick", "drop"] * 2


@EACH_VERSION
def test_one_whose_sensor_lags_too_long_carries_its_parcels_but_proves_no_delivery(monkeypatch, version):
    site = site_with(monkeypatch, having(habits.SensorLags, version=version))
    site.run(200, lambda: site.agv.aboard and site.agv.at.real > 3)
    site.kill_the_robot()
    assert site.follow("P", "Q", for_s=400) == ["unconfirmed"] * 2
    assert [site.places[one] for one in "PQ"] == ["eject-0"] * 2


@EACH_VERSION
@pytest.mark.parametrize("habit", [habits.ForgetsCancelledOrders, habits.ForgetsEndedOrders])
@pytest.mark.parametrize("finishes", [(), (habits.FinishesCancelledLifts,)])
@pytest.mark.parametrize("lifts_before", [1, 2])
def test_so_does_a_forgetful_one_whose_robot_is_killed_in_a_lift(
    monkeypatch, habit, finishes, lifts_before, version
):
    site = site_with(monkeypatch, having(*finishes, habit, version=version), belt_sees=True)
    site.run(200, lambda: site.agv.lift and len(since_the_first_pick(site)) == lifts_before)
    site.kill_the_robot()
    # A drop that has ended unheard, and has been forgotten, may have failed.
    is_untold = finishes and habit is habits.ForgetsEndedOrders and lifts_before == 1
    assert site.follow("P", "Q", for_s=400) == ["unconfirmed" if is_untold else "delivered", "delivered"]


@pytest.mark.parametrize(
    "habit", [habits.ForgetsEndedOrders, habits.NeverSaysFinished, habits.DropsEndedActions]
)
@pytest.mark.parametrize("fault", [lambda site: None, *FAULTS[:-1]])
def test_one_whose_loads_are_always_empty_picks_a_parcel_once_whatever_it_forgets(monkeypatch, habit, fault):
    site = site_with(monkeypatch, having(habits.AlwaysEmpty, habit), "P")
    site.run(20)
    fault(site)
    assert site.follow("P", for_s=100) != ["delivered"]
    assert [kind for kind, _ in site.agv.lifts].count("pick") == 1


@pytest.mark.parametrize("delay_s", [0.0, 0.3])
def test_so_does_one_whose_robot_is_killed_before_the_vehicle_has_answered_its_drop(monkeypatch, delay_s):
    site = site_with(monkeypatch, having(habits.ForgetsCancelledOrders, version=3), "P", delay_s=delay_s)
    site.run(200, lambda: site.agv.aboard and site.agv.at.real > 3)
    site.run(200, lambda: site.vehicles[0].driver._file.deck.lift)
    site.run(0.01)
    site.kill_the_robot()
    assert site.follow("P") == ["delivered"]


@pytest.mark.parametrize("omits", [(), (habits.OmitsEmptyLoads,)])
def test_a_forgetful_one_whose_sensor_lags_for_minutes_never_has_two_parcels_aboard(monkeypatch, omits):
    site = site_with(monkeypatch, having(*omits, habits.SensorLags, habits.ForgetsEndedOrders, lag_s=100))
    site.run(60, lambda: site.agv.aboard)
    site.run(1)
    site.kill_the_robot()
    site.follow("P", "Q", for_s=150)
    assert [station for _, station in since_the_first_pick(site)[:2]] == ["induct-0", "reject"]


def test_one_that_never_says_how_a_lift_ends_is_not_sent_to_the_reject_lane_for_ever(monkeypatch):
    site = site_with(monkeypatch, having(habits.NoSensor, habits.NeverSaysFinished), "P")
    site.follow("P", for_s=100)
    assert (site.agv.lifts, site.wired.pilot.fault()) == ([("drop", "reject")] * 3, "lifts_untold")


def test_a_forgetful_one_that_ignores_its_picks_leaves_only_three_parcels_in_doubt(monkeypatch):
    def objection_to(agv, order):
        return "orderError" * order["orderId"].startswith("pick")

    site = site_with(monkeypatch, having(habits.ForgetsEndedOrders, objection_to=objection_to), "PQRST")
    site.follow(*"PQRST", for_s=30)
    assert site.get(HOME, "health").fault == "its loading of P is stuck, and waits for robot-0"
    site.run(2 * site.config.give_up_s)  # it is given the next parcel only once the last has been given up
    picks = {order["orderId"] for order in site.agv.orders if order["orderId"].startswith("pick")}
    assert (len(picks), site.wired.pilot.fault()) == (3, "lifts_untold")


def story(monkeypatch, seed, among=HABITS):
    """Three habits and five faults, most of them near a lift."""
    random = Random(seed)
    chosen = sorted(random.sample(among, 3), key=among.index, reverse=True)
    for one, other in MUTE_PAIRS:
        if one in chosen and other in chosen:
            chosen.remove(other)
    kind = having(*chosen, version=random.choice([2, 3]))
    site = site_with(monkeypatch, kind, "PQRS", delay_s=random.choice([0, 0, 0.3, 0.9]))
    for _ in range(5):
        site.run(random.choice([5, 60, 60]), lambda: site.agv.lift or site.vehicles[0].driver._file.deck.lift)
        site.run(random.uniform(0, 3))
        fault = random.choice(FAULTS)
        print(f"{site.now:.1f} {fault.__name__}")
        fault(site)
        site.follow(*"PQRS", for_s=random.uniform(0, 8))
    site.follow(*"PQRS", for_s=60)
    return site


@pytest.mark.parametrize("seed", range(30))
def test_no_mix_of_habits_and_faults_gives_a_wrong_answer_or_strands_the_vehicle(monkeypatch, seed):
    site = story(monkeypatch, seed)
    site.submit("last")
    assert site.follow("last", for_s=600) == ["delivered"], "it has not got going again"
    site.follow(*"PQRS", for_s=1)


@pytest.mark.parametrize("seed", [35, 41, 53, 79, 88, 97, 100, 109, 484])
def test_nor_does_a_load_sensor_that_is_slow_or_dead_give_one(monkeypatch, seed):
    """With each of these seeds, a restarted robot believed such a sensor, and lifted a second time."""
    story(monkeypatch, seed, OF_LIFTS)


def forget_everything(site, *, keeps_the_file=False):
    site.kill_the_robot()
    if not keeps_the_file:
        site.vehicles[0].memory.table = {}
    site.restart_the_vehicle()


@pytest.mark.parametrize("kind", [having(habits.AlwaysEmpty), having(habits.SensorLags, lag_s=100)])
@pytest.mark.parametrize("files_kept", [[False], [True, True], [True, False], [False, True]])
def test_nor_does_one_if_neither_robot_nor_vehicle_remembers_a_lift(monkeypatch, kind, files_kept):
    """Bug 930. Two power cuts did it too, with no file lost."""
    site = site_with(monkeypatch, kind, "P")
    site.run(20)
    assert site.agv.aboard
    for is_kept in files_kept:
        forget_everything(site, keeps_the_file=is_kept)
        site.run(4)
    site.submit("Q")
    site.follow("P", "Q", for_s=60)
    assert site.agv.aboard <= 1 and site.places["P"] == "reject"


def test_a_sensor_that_was_sound_and_dies_in_a_power_cut_hides_a_load_that_is_never_called_delivered(
    monkeypatch,
):
    """Bug 1121. It looks like a sound vehicle whose parcel a person has taken off."""
    site = site_with(monkeypatch, having(), "P")
    site.run(200, lambda: site.agv.aboard and site.agv.at.real > 3)
    site.agv.loads = list
    forget_everything(site, keeps_the_file=True)
    assert (site.follow("P", for_s=400), site.places["P"]) == (["carrier_lost"], "reject")


class CannotDropNothing(Agv):
    how = ""

    def objection_to(self, order):
        is_refused = self.how == "refuses" and order["orderId"].startswith("drop") and not self.aboard
        return "orderError" if is_refused else super().objection_to(order)

    def end_lift(self, action):
        if self.aboard or action["actionType"] == "pick":
            super().end_lift(action)
        elif self.how != "waits":
            self.lift = None
            self.mark(action, self.how)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(("vouched", "how"), [(False, "FAILED"), (True, "waits"), (True, "refuses")])
def test_one_whose_parcel_has_vanished_and_that_cannot_drop_waits_for_a_person(
    monkeypatch, restarts, vouched, how
):
    """Bug 1121. It looks like one whose sensor and lift have both failed."""
    kind = having(CannotDropNothing, how=how, version=3, settings={"load_sensor": vouched})
    site = site_with(monkeypatch, kind, "P")
    if not vouched:
        site.run(100)
        give_it_a_box(site)
        site.run(30, lambda: not site.agv.aboard)
    site.run(200, lambda: site.agv.aboard and site.agv.at.real > 3)
    site.agv.aboard, site.places["P"] = 0, "floor"
    if restarts:
        site.kill_the_robot()
    site.submit("Q")
    site.run(1200, lambda: site.vehicles[0].driver.end.jammed)
    assert site.follow("Q", for_s=100)[0] in ("waiting", "claimed")
    site.kill_the_robot()
    assert site.follow("Q", for_s=100)[0] in ("waiting", "claimed")
    give_it_a_box(site)
    assert site.follow("Q") == ["delivered"]


@pytest.mark.parametrize("how", ["FAILED", "RETRIABLE"])
@pytest.mark.parametrize("omits", [(), (habits.OmitsEmptyLoads,)])
def test_but_one_whose_sensor_is_vouched_for_works_again_once_it_has_tried(monkeypatch, omits, how):
    """Bug 4056. A person takes its parcel off in a power cut."""
    site = site_with(
        monkeypatch, having(*omits, CannotDropNothing, how=how, settings={"load_sensor": True}), "P"
    )
    site.run(200, lambda: site.agv.aboard and site.agv.at.real > 3)
    site.agv.aboard, site.places["P"] = 0, "hands"
    forget_everything(site, keeps_the_file=True)
    site.submit("Q")
    assert site.follow("Q", for_s=60) == ["delivered"]
    assert [one["orderId"][:4] for one in site.agv.orders].count("drop") == 2


def give_it_a_box(site):
    site.agv.aboard = 1
    site.kill_the_robot()


@pytest.mark.parametrize("remedy", ["load_sensor", "a box"])
@pytest.mark.parametrize("how", ["FAILED", "RETRIABLE", "refuses", "waits"])
def test_a_new_vehicle_that_cannot_drop_nothing_gets_past_the_reject_lane(monkeypatch, how, remedy):
    settings = {"load_sensor": remedy == "load_sensor"}
    site = site_with(monkeypatch, having(CannotDropNothing, how=how, version=3, settings=settings))
    if remedy == "a box":
        site.run(100)
        assert (site.agv.lifts, site.vehicles[0].driver.fault()) == ([], VehicleFault.LIFT_GIVEN_UP)
        give_it_a_box(site)
    assert site.follow("P", "Q") == ["delivered"] * 2
