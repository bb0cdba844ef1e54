"""Stations that are short of processors answer late. That must not make the others ask them ever more."""

from collections import Counter

import pytest

from skerry.auction import STRATEGY
from skerry.floors.floor import Floor
from skerry.net.authenticated_channel import Channel
from skerry.site_plan import PlanAcceptor
from skerry.site_plan.transfer import RequestBallots
from skerry_testbed.history import MemoryWriter
from skerry_testbed.sim import Failpoints, Simulation
from tests.world.floors import fleet_setup_of


class SlowWire(Failpoints):
    def __init__(self, delay_ms):
        self.delay_ms, self.messages = delay_ms, 0

    def delays_ms(self, port):
        self.messages += port == "wire"
        return (self.delay_ms,)


def messages_in_the_first_two_seconds(delay_ms):
    fleet_setup = fleet_setup_of(["E." * 24, "." * 48, "." * 48, "S" * 48], "fleet.robots = 1")
    simulation = Simulation(fleet_setup, STRATEGY, MemoryWriter, None, wire := SlowWire(delay_ms))
    simulation.start()
    simulation.run_until(2.0)
    return wire.messages


def test_a_site_that_starts_sends_at_most_twice_as_much_while_its_answers_are_late():
    assert messages_in_the_first_two_seconds(600) <= 2 * messages_in_the_first_two_seconds(1)


def test_a_station_that_starts_does_not_ask_for_ballots_more_often_while_they_are_late(monkeypatch):
    answer, asked = PlanAcceptor.answer, []

    def counting(acceptor, message, running):
        asked.append(isinstance(message, RequestBallots))
        return answer(acceptor, message, running)

    monkeypatch.setattr(PlanAcceptor, "answer", counting)
    messages_in_the_first_two_seconds(600)
    assert 24 * 19 <= sum(asked) <= 2 * 24 * 23


class SharedProcessor(Failpoints):
    """The wire's packets wait in one line, as if one processor read them all."""

    def __init__(self, packet_ms):
        self.packet_ms, self.free_at_ms, self.timeline = packet_ms, 0.0, None

    def delays_ms(self, port):
        if port != "wire":
            return (1,)
        self.free_at_ms = max(self.free_at_ms, self.timeline.ms) + self.packet_ms
        return (int(self.free_at_ms - self.timeline.ms) + 1,)


@pytest.mark.parametrize("packet_ms", [0.1, 0.3])
def test_a_hall_whose_start_is_some_seconds_of_work_serves_within_ten(packet_ms):
    fleet_setup = fleet_setup_of(["E." * 40, "." * 80, "." * 80, "S" * 80], "fleet.robots = 1")
    simulation = Simulation(
        fleet_setup, STRATEGY, MemoryWriter, None, processor := SharedProcessor(packet_ms)
    )
    processor.timeline, serving = simulation.timeline, []
    simulation.start()
    simulation.run_until(10.0)
    for station in fleet_setup.inducts:
        simulation.hosts[station].call(lambda node, now: serving.append(node._readiness.serving))
    assert len(serving) == 40
    assert all(serving), f"{sum(serving)} stations serve"


def test_the_greetings_of_a_large_site_also_confirm_the_plan_and_read_the_drains(monkeypatch):
    send, sent = Channel.send, Counter()

    def counting(channel, to, message):
        sent[type(message).__name__] += 1
        send(channel, to, message)

    monkeypatch.setattr(Channel, "send", counting)
    fleet_setup = fleet_setup_of(["E." * 24, "." * 48, "." * 48, "S" * 48], "fleet.robots = 1")
    simulation, ready = Simulation(fleet_setup, STRATEGY, MemoryWriter, None, SlowWire(1)), []
    simulation.start()
    simulation.run_until(1.0)
    for station in fleet_setup.inducts:
        simulation.hosts[station].call(
            lambda node, now: ready.append(node.plan_confirmation.confirmed and node._drains.has_caught_up)
        )
    assert ready == [True] * 24
    assert (sent["HelloReply"], sent["ShareServiceState"]) == (24 * 23, 0)
    assert sent["Ping"] <= 3 * 48  # the eject stations ask to be vouched for


def test_no_station_searches_the_floor_to_place_a_robot(monkeypatch):
    """Six halls' stations took two thirds of a machine for that."""
    load = "fleet.robots = 30\nload = [{per_hour = 3000}]"
    fleet_setup = fleet_setup_of(["E......." * 6, *["." * 48] * 20, "S" * 48], load)
    simulation = Simulation(fleet_setup, STRATEGY, MemoryWriter, None, SlowWire(1))
    monkeypatch.setattr(Floor, "legs_to", lambda *_: pytest.fail("the floor was searched"))
    simulation.start()
    simulation.run_until(20.0)
    assert simulation.writer.counters["auction_advice_given"]
