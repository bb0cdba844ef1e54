"""A belt and a chute, with sensors and without, on explicit time."""

import pytest

from skerry.model.ports import Label, Transfer
from skerry.runtime.drivers.bare_stand import BareStand
from skerry.transfer import InterlockedBelt
from skerry.transfer.interlock import ANSWER_S, Ask, Go
from skerry.transfer.states import ASK_TRANSITIONS, ORDER_TRANSITIONS, AskState, Event, OrderState
from tests.runtime.transfer_site import Memory
from tests.transfer.scripted_vehicles import EJECT, HANDLING_S, INDUCT, Vehicles

P, Q = Label("P", INDUCT, EJECT), Label("Q", INDUCT, EJECT)


class Sensing(BareStand):
    def __init__(self):
        self.labels, self.passed, self.clear = {}, set(), True

    def admit(self, label):
        self.labels[label.task] = label

    def scan(self):
        return list(self.labels.values())

    def has_passed(self, task):
        return task in self.passed

    def is_clear(self):
        return self.clear


def lifting(conveyor=None, memory=None):
    link = Vehicles()
    belt = link.belt(memory or Memory(), conveyor)
    belt.admit(P)
    assert link.hand_over(belt, "P", 0)
    assert belt.result("P") is Transfer.IN_DOUBT
    return link, belt


def test_every_state_has_its_row_and_only_the_vehicles_word_leads_to_moved():
    assert (set(ASK_TRANSITIONS), set(ORDER_TRANSITIONS)) == (set(AskState), set(OrderState))
    steps = [(old, *step) for old, row in ORDER_TRANSITIONS.items() for step in row.items()]
    assert {event for _, event, new in steps if new is OrderState.MOVED} == {Event.MOVED}
    before_go = (OrderState.HELD, OrderState.CONFIRMED)
    assert {event for old, event, new in steps if old in before_go and new not in before_go} == {
        Event.GO_SENT
    }
    assert all(old in before_go for old, _, new in steps if new in before_go)


def test_a_belt_hands_a_parcel_over_once_across_restarts():
    link, memory = Vehicles(), Memory()
    link.belt(memory).admit(P)
    belt = link.belt(memory)
    assert not belt.hand_over("P", 0, "token") and belt.scan() == [P]
    link.deliver(belt)
    assert belt.hand_over("P", 0, "token")

    belt = link.belt(memory)
    belt.admit(P)
    assert belt.scan() == [] and not link.hand_over(belt, "P", 0)
    assert belt.in_doubt() == {P: 0}
    assert not any(isinstance(one, Go) for one in link.sent)
    link.has_lifted = True
    assert belt.result("P") is Transfer.IN_DOUBT
    link.deliver(belt)
    assert belt.result("P") is Transfer.MOVED and not link.belt(memory).in_doubt()


def test_a_station_counts_on_a_silent_vehicle_only_briefly_and_finds_its_answer_later():
    link = Vehicles()
    belt = link.belt(Memory())
    belt.admit(P)
    awaited = []
    for _ in range(10):
        assert not belt.hand_over("P", 0, "token")
        awaited += [link.now] * belt.awaits_answer(0)
        link.wait(belt, 0.1)
    assert awaited and max(awaited) < ANSWER_S
    assert len({ask.nonce for ask in link.sent}) == 1 < len(link.sent)
    link.deliver(belt)
    assert belt.hand_over("P", 0, "token")


def test_an_answer_that_has_lain_through_a_pause_orders_nothing():
    link = Vehicles()
    belt = link.belt(Memory())
    belt.admit(P)
    belt.hand_over("P", 0, "token")
    link.wait(belt, 2.5)
    link.deliver(belt)
    assert not belt.hand_over("P", 0, "token") and not belt.in_doubt()


def test_a_belt_does_not_wait_long_for_vehicles_that_miss_its_roll_call():
    link, memory = Vehicles(), Memory()
    link.belt(memory).admit(P)
    belt = InterlockedBelt(link.context(INDUCT), BareStand(), link, memory)
    assert not belt.is_ready()
    link.wait(belt, ANSWER_S)
    assert belt.is_ready() and belt.scan() == [P]


def test_a_sensor_ends_a_loading_whose_vehicle_has_fallen_silent():
    link, belt = lifting(conveyor := Sensing())
    link.wait(belt, HANDLING_S)
    assert belt.result("P") is Transfer.IN_DOUBT
    conveyor.passed.add("P")
    assert belt.result("P") is Transfer.MOVED


@pytest.mark.parametrize(("conveyor", "result"), [(BareStand, Transfer.MOVED), (Sensing, Transfer.IN_DOUBT)])
def test_a_vehicles_word_counts_only_where_no_sensor_contradicts_it(conveyor, result):
    link, belt = lifting(conveyor())
    link.has_lifted = True
    link.deliver(belt)
    assert belt.result("P") is result


def test_a_parcel_that_had_passed_before_the_order_may_have_left_with_another_vehicle():
    lifting(conveyor := Sensing(), memory := Memory())
    conveyor.passed.add("P")
    link = Vehicles()
    belt = link.belt(memory, conveyor)
    for _ in range(5):
        link.wait(belt, HANDLING_S)
        assert belt.result("P") is Transfer.IN_DOUBT


def test_a_scanner_finds_the_parcels_that_an_empty_file_lacks_and_misses_those_taken_off():
    link, conveyor = Vehicles(), Sensing()
    belt = link.belt(Memory(), conveyor)
    belt.admit(P)
    belt.admit(Q)
    belt = link.belt(Memory(), conveyor)
    assert (belt.scan(), link.sent) == ([P, Q], [])
    del conveyor.labels["P"]
    assert belt.scan() == [Q] and not link.hand_over(belt, "P", 0)


def test_a_chute_that_is_not_clear_asks_no_vehicle_and_its_sensor_ends_an_unloading():
    link, gate = Vehicles(), Sensing()
    chute, gate.clear = link.chute(gate), False
    assert not chute.take("P", 0) and not link.sent
    gate.clear = True
    assert not chute.take("P", 0)
    link.deliver(chute)
    assert chute.take("P", 0) and [type(one) for one in link.sent] == [Ask, Go]
    gate.passed.add("P")
    link.wait(chute, HANDLING_S)
    assert chute.result("P") is Transfer.MOVED


def test_while_its_file_cant_be_written_a_belt_asks_no_vehicle_after_the_first():
    link, memory = Vehicles(), Memory()
    belt = link.belt(memory)
    belt.admit(P)
    memory.failing = "unwritten"
    assert not any(link.hand_over(belt, "P", 0) for _ in range(5)) and len(link.sent) == 1
    memory.failing = ""
    assert link.hand_over(belt, "P", 0)
