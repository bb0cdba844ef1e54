"""A lift that fails or is cut short takes no other parcel, and stops neither its belt nor its robot."""

from math import inf

import pytest
from msgspec.structs import replace

from skerry.model.ports import Label
from skerry.runtime.drivers.bare_stand import BareStand
from skerry.runtime.drivers.threaded import ThreadedHardware
from skerry.transfer import InterlockedBelt
from tests.induct.fake_site import EJECT
from tests.induct.fakes import HANDLING_S, HOME
from tests.runtime import transfer_site
from tests.runtime.transfer_site import Site
from tests.transfer.readings import waits
from tests.transfer.tracking_site import TrackingBelt, TrackingSite
from tests.vehicles import habits
from tests.vehicles.habits import having
from tests.vehicles.test_habits_on_a_site import since_the_first_pick, site_with


@pytest.mark.parametrize("unheard_s", [0, 40])
def test_a_pick_that_is_tried_again_never_gets_the_next_parcel(monkeypatch, unheard_s):
    """Bug 1511."""
    site = TrackingSite(monkeypatch, load_sensor=True, robots=2, late=[1], berths=2, give_up_s=90.0)
    vehicle = site.vehicles[0]

    def try_again(aim, now):
        vehicle.lifted = vehicle.lifted if vehicle.load else set()
        return type(vehicle).pursue(vehicle, aim, now)

    def fumble(site):
        site.places["P"], vehicle.pursue, until = "floor", try_again, site.now + unheard_s
        vehicle.on_signal = lambda signal, now: site.now < until or vehicle.driver.on_signal(signal, now)
        dock, send = vehicle.driver.end._dock, vehicle.driver.end._dock.send
        dock.send = lambda *signal: site.now < until or send(*signal)

    site.once(HOME, "Begun", fumble)
    site.submit("P")
    site.run(1)
    site.submit("Q")
    site.start(1)
    assert site.follow("P", "Q", for_s=200) == ["carrier_lost", "delivered"]


def test_a_pick_that_fails_while_its_belts_controller_is_silent_waits_for_that(monkeypatch):
    """Bug 1494."""
    site = TrackingSite(monkeypatch, load_sensor=True, robots=1)
    vehicle, driver = site.vehicles[0], site.threads[HOME]._driver

    def fall_silent(site):
        is_clear, driver.is_clear, vehicle._lift = driver.is_clear, lambda: 1 / 0, lambda lift: None
        site.at(site.now + 120, lambda: (setattr(driver, "is_clear", is_clear), delattr(vehicle, "_lift")))

    site.once(HOME, "Begun", fall_silent)
    site.submit("P")
    assert site.follow("P", for_s=140) == ["delivered"] and site.now > 120


def test_a_loading_is_withdrawn_from_a_vehicle_that_its_robot_no_longer_hears(monkeypatch):
    """Bug 1515."""
    site = TrackingSite(monkeypatch, load_sensor=True, robots=2, late=[1], give_up_s=270.0)
    vehicle = site.vehicles[0]

    def switch_off(site):
        pose = replace(vehicle.driver.end.pose, done=False, halted=True, loaded=None, is_unheard=True)
        vehicle.pursue = lambda aim, now: pose
        site.at(site.now + 1, lambda: site.start(1))

    site.once(HOME, "Begun", switch_off)
    site.submit("P")
    assert site.follow("P", for_s=120) == ["delivered"]


def test_a_robot_can_pick_a_parcel_that_was_withdrawn_from_it(monkeypatch):
    """Bug 1516."""
    site = TrackingSite(monkeypatch, give_up_s=270.0)
    vehicle = site.vehicles[0]
    site.once(HOME, "Begun", lambda site: site.kill(0, for_s=inf))
    site.submit("P")
    site.run(100)
    assert site.counts["loading_withdrawn"] == 1
    vehicle._lift(vehicle.driver._file.deck.lift)
    site.restart(HOME)
    site.start(0)
    assert site.follow("P", for_s=60) == ["delivered"]


def test_a_slow_belt_still_shows_a_parcel_that_it_has_withdrawn():
    """Bug 1532."""

    class Belt:
        now = 0.0

        def is_waiting(self, task):
            self.now += 1.6
            return True

    belt = Belt()
    hardware = ThreadedHardware(belt, "belt", clock=lambda: belt.now)
    hardware.open("P", 0, "")
    hardware.take_a_turn()
    assert waits(hardware, "P") is None
    hardware.withdraw("P")
    hardware.take_a_turn()
    assert waits(hardware, "P", is_withdrawn=True) is True


def test_a_belt_that_restarts_looks_first_at_the_parcel_that_is_in_doubt(monkeypatch):
    """Bug 1535."""
    site, orders = TrackingSite(monkeypatch), []
    site.once(HOME, "Begun", lambda site: site.kill(HOME, for_s=inf))
    site.pause(0)
    for parcel in "PQR":
        site.submit(parcel)
    site.resume(0)
    site.run(5, until=lambda: site.when is None)
    for order in ("open", "close"):
        monkeypatch.setattr(TrackingBelt, order, lambda *_, order=order: orders.append(order))
    site.start(HOME)
    site.run(0.1)
    assert orders == ["open", "close", "close"]


def test_a_belt_resumes_no_loading_of_a_parcel_that_it_does_not_list(monkeypatch):
    site = Site(monkeypatch)
    belt = InterlockedBelt(site.context(HOME), BareStand(), None, site.belt_memory)
    belt.admit(Label("P", HOME, EJECT))
    belt.divert("P")
    assert not belt.resume("P", 0)


@pytest.mark.parametrize(
    ("chute", "place"), [("open", "eject-0"), ("down", "eject-0"), ("drained", "reject"), ("shut", "reject")]
)
def test_a_restarted_robot_begins_no_drop_anew_at_a_drained_chute(monkeypatch, chute, place):
    """Bugs 1514 and 1587."""
    site = site_with(monkeypatch, having(habits.NoSensor), "P")
    site.run(200, lambda: site.agv.lift and len(since_the_first_pick(site)) == 1)
    site.crash(0, for_s=20)
    if chute == "drained":
        site.send(HOME, "drain_chute", EJECT, True)
    elif chute == "shut":
        site.hardware[EJECT].driver._gate.is_clear = lambda: False
    elif chute == "down":
        site.crash(EJECT, for_s=40)
    outcome = site.follow("P", for_s=400)
    assert (outcome, site.places["P"]) == (["unconfirmed" if place == "reject" else "delivered"], place)


def test_a_vehicle_that_is_called_back_begins_no_drop_while_its_gate_is_shut(monkeypatch):
    """Bug 1645."""
    site = Site(monkeypatch, robots=1, give_up_s=270.0)

    def shut_the_gate(site):
        site.silence(8)
        site.hardware[EJECT].driver._gate.is_clear = lambda: site.now > 40

    site.once(EJECT, "before Go", shut_the_gate)
    site.submit("P")
    site.run(39)
    assert (site.places["P"], site.when) == (0, None)
    assert site.follow("P", for_s=20) == ["delivered"]


def test_no_pick_is_ordered_once_its_parcel_has_left_the_belt(monkeypatch):
    """Bug 1581."""
    site = TrackingSite(monkeypatch, give_up_s=90.0)
    vehicle = site.vehicles[0]

    def lose_the_order(site):
        pose = replace(vehicle.driver.end.pose, done=False, halted=True, is_unheard=True)
        vehicle.pursue, vehicle._last_lift = lambda aim, now: pose, ""
        site.at(site.now + 10, lambda: site.places.update(P="a person's hands"))
        site.at(site.now + 45, lambda: delattr(vehicle, "pursue"))

    site.once(HOME, "Begun", lose_the_order)
    site.submit("P")
    assert site.follow("P", for_s=200) == ["carrier_lost"]


@pytest.mark.parametrize("then", ["ends its pick", "fumbles", "fumbles, and takes the next"])
def test_a_vehicle_that_is_paused_with_its_parcel_aboard_holds_up_no_other_berth(monkeypatch, then):
    """Bug 1584."""
    site = TrackingSite(monkeypatch, load_sensor=True, robots=2, late=[1], berths=2, give_up_s=270.0)

    def pause(site):
        pose = replace(site.vehicles[0].driver.end.pose, done=False, halted=True, loaded=True)
        site.places["P"], site.vehicles[0].pursue = 0, lambda aim, now: pose

    site.once(HOME, "Begun", pause)
    site.submit("P")
    site.run(1)
    site.start(1)
    site.submit("Q")
    assert site.follow("Q", for_s=30) == ["delivered"], "the belt stands"

    def release(site):
        vehicle, lift = site.vehicles[0], site.vehicles[0].driver._file.deck.lift
        vehicle.lifted.add(lift.id)
        site.places["P"] = 0 if then == "ends its pick" else "floor"
        if then == "fumbles, and takes the next":
            vehicle._lift(lift)
        del vehicle.pursue

    site.once(HOME, "Begun", release)
    site.submit("R")
    outcomes = site.follow("P", "R", for_s=400)
    assert outcomes[0] == ("delivered" if then == "ends its pick" else "carrier_lost")
    assert site.places["R"] == ("reject" if then == "fumbles, and takes the next" else "eject-0")


@pytest.mark.parametrize("lags", [False, True])
def test_a_vehicle_that_no_longer_shows_its_load_delivers_nothing(monkeypatch, lags):
    """Bugs 1590, 1602 and 1603."""
    site = site_with(monkeypatch, having(habits.OmitsEmptyLoads, settings=()), "P")
    vehicle = site.vehicles[0]

    def show_it_late(aim, now):
        pose = type(vehicle).pursue(vehicle, aim, now)
        return replace(pose, loaded=None) if pose and lags and site.agv.at.real < 1 else pose

    vehicle.pursue = show_it_late
    site.run(200, lambda: site.agv.aboard and site.agv.at.real > 3)
    site.agv.aboard, site.places["P"] = 0, "floor"
    site.submit("Q")
    assert site.follow("Q", for_s=60) == ["delivered"]
    assert site.follow("P", for_s=400) == ["carrier_lost"]


def test_a_load_that_was_shown_and_then_fumbled_is_not_replaced_by_the_next(monkeypatch):
    """Bug 1601."""
    site = TrackingSite(monkeypatch, load_sensor=True, robots=2, late=[1], berths=2, give_up_s=90.0)
    vehicle = site.vehicles[0]

    def try_again(aim, now):
        vehicle.jammed = vehicle.load == "P"
        vehicle.lifted = vehicle.lifted if vehicle.load else set()
        return type(vehicle).pursue(vehicle, aim, now)

    def grab(site):
        site.places["P"], vehicle.pursue = 0, try_again

    site.once(HOME, "Begun", grab)
    site.submit("P")
    site.run(4)
    site.places["P"] = "floor"
    site.submit("Q")
    site.start(1)
    assert site.follow("P", "Q", for_s=200) == ["carrier_lost", "delivered"]


def test_an_unheard_pick_that_outlives_its_parcel_delivers_no_other(monkeypatch):
    """Bug 1604."""
    site = TrackingSite(monkeypatch, robots=2, late=[1], berths=2, give_up_s=90.0)
    site.once(HOME, "Begun", lambda site: site.kill(0, for_s=inf))
    site.submit("P")
    site.run(5)
    site.places["P"], old = "a person's hands", site.vehicles[0]
    site.run(20)
    site.once(HOME, "Begun", lambda site: old._lift(old.driver._file.deck.lift))
    site.submit("Q")
    site.start(1)
    assert (site.follow("Q", for_s=40), site.places["Q"]) == (["unconfirmed"], 0)


@pytest.mark.parametrize("back_after_s", [2, 100])
@pytest.mark.parametrize("load_sensor", [False, True])
def test_nor_does_its_robot_deliver_that_other_as_its_own(monkeypatch, load_sensor, back_after_s):
    """Bug 1642."""
    site = TrackingSite(monkeypatch, load_sensor=load_sensor, robots=2, late=[1], berths=2, give_up_s=150.0)
    old = site.vehicles[0]

    def cut_its_link(site):
        pose = replace(old.driver.end.pose, done=False, halted=True, loaded=None, is_unheard=True)
        site.at(site.now + 0.2, lambda: setattr(old, "pursue", lambda aim, now: pose))

    def lift(site):
        old._lift(old.driver._file.deck.lift)
        site.at(site.now + back_after_s, lambda: delattr(old, "pursue"))

    site.once(HOME, "Begun", cut_its_link)
    site.submit("P")
    site.run(5)
    site.places["P"] = "a person's hands"
    site.run(30)
    site.once(HOME, "Begun", lift)
    site.submit("Q")
    site.start(1)
    assert (site.follow("P", for_s=250), site.places["Q"]) == (["carrier_lost"], "reject")


def test_nor_if_the_belt_shows_the_other_pick_late(monkeypatch):
    """Bug 1647."""
    for sensor in ("is_waiting", "has_passed"):

        def lagging(belt, task, sensor=sensor, read=getattr(TrackingBelt, sensor)):  # noqa: B008
            return sensor == "is_waiting" if task[0] == "Q" and belt.site.now < 45 else read(belt, task)

        monkeypatch.setattr(TrackingBelt, sensor, lagging)
    test_nor_does_its_robot_deliver_that_other_as_its_own(monkeypatch, load_sensor=True, back_after_s=0.3)


@pytest.mark.parametrize("lag_s", [0, 2])
def test_but_it_keeps_its_own_parcel_if_each_other_was_shown_on_its_vehicle(monkeypatch, lag_s):
    """Bug 1648."""
    site = TrackingSite(monkeypatch, load_sensor=True, robots=2, late=[1], berths=2, give_up_s=150.0)
    site.show_loads_late(1, lag_s)
    site.once(HOME, "lifted", lambda site: site.kill(0, for_s=60))
    site.submit("P")
    site.run(20)
    site.submit("Q")
    site.start(1)
    assert site.follow("Q", for_s=30) == ["delivered"]
    site.restart(HOME)
    assert site.follow("P", for_s=60) == ["delivered"]


def test_a_loaded_vehicle_waits_for_minutes_for_its_station_to_say_so(monkeypatch):
    site = TrackingSite(monkeypatch, load_sensor=True, robots=1, berths=2)
    site.once(HOME, "lifted", lambda site: (site.crash(HOME, for_s=120), site.kill(0, for_s=2)))
    site.submit("P")
    site.run(125)
    assert site.follow("P", for_s=30) == ["delivered"]


@pytest.mark.parametrize("moment", ["before Confirm", "Begun"])
@pytest.mark.parametrize("parcels", ["P", "PQ"])
def test_a_planned_stop_cuts_no_pick_short(monkeypatch, parcels, moment):
    """Bug 1605. As after SIGTERM, the stop can come sooner than it was put off to, and never later."""
    monkeypatch.setattr(transfer_site, "HANDLING_S", HANDLING_S if moment == "Begun" else 5.0)
    site, stops_at = TrackingSite(monkeypatch, robots=2, berths=2), [inf]

    def defer_stop(for_s):
        is_stopping = site.when is None
        stops_at.append(min(site.now + for_s, stops_at[-1] if is_stopping else inf))
        return is_stopping

    site.hardware[HOME].driver._end._defer_stop = defer_stop
    site.once(HOME, moment, lambda site: None)
    for parcel in parcels:
        site.submit(parcel)
    site.run(10, until=lambda: site.now >= stops_at[-1])
    assert (site.lifts, site.outcome("P")) == (1, "picked_up")
    assert not any(one.driver._file.deck.lift for one in site.vehicles.values()), "it stops in a pick"
