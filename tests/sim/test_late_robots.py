"""Transfers with robots that get a processor only now and then, or never, on virtual time."""

from collections import Counter
from functools import partial
from random import Random

import pytest

from skerry.eject.node import EjectNode
from skerry.induct.loading.handover import HandoverControl
from skerry.model.node_names import Kind
from skerry.transfer.interlock import Confirm, Go
from skerry.transfer.station_end import StationEnd
from skerry_testbed.history import events
from tests.sim.sim_site import EJECT, HOME, SimSite
from tests.world.floors import fleet_setup_of

AISLE = "E.....S"


class Site(SimSite):
    """Two berths, with a robot in each. It counts the signals, and the timers that transfers set."""

    def __init__(self, monkeypatch):
        self.counts, self.on_sent = Counter(), lambda signal, robot: None
        send, load, step = StationEnd.send, HandoverControl.load, EjectNode.step
        alarms = {}

        def count_signal(end, signal, robot):
            self.counts[Kind.EJECT if end._context.me >= EJECT else Kind.INDUCT, "signals"] += 1
            send(end, signal, robot)
            self.on_sent(signal, robot)

        def count_alarm(kind, call, part, now, *more, **named):
            is_busy = part.doubts or part._berths.award if kind is Kind.INDUCT else part._unloading.visits
            is_busy = is_busy or (kind is Kind.EJECT and part._unloading.doubts)
            self.counts[kind, "alarms"] += bool(is_busy and now >= alarms[part])
            alarms[part] = call(part, now, *more, **named)
            return alarms[part]

        monkeypatch.setattr(StationEnd, "send", count_signal)
        monkeypatch.setattr(HandoverControl, "load", lambda *a, **k: count_alarm(Kind.INDUCT, load, *a, **k))
        monkeypatch.setattr(EjectNode, "step", lambda *a: count_alarm(Kind.EJECT, step, *a))
        fleet_setup = fleet_setup_of([AISLE], "fleet.robots = 2\nstations.berths = 2")
        fleet_setup.start_cells = [0, 0]
        super().__init__(fleet_setup)
        self.run(15)
        self.counters = self.simulation.writer.counters

    def starve(self, every_s):
        """Whatever comes for a robot waits for its next turn. Its vehicle goes on meanwhile."""
        dice = Random(1)

        def take_a_turn(host):
            host.resume()
            host.paused = True
            wait_ms = round(1000 * every_s * dice.uniform(0.8, 1.2))
            self.simulation.timeline.after(wait_ms, partial(take_a_turn, host))

        for robot in (0, 1):
            take_a_turn(self.simulation.hosts[robot])

    def freeze(self, robot):
        self.simulation.hosts[robot].paused = True

    def count(self, kind):
        return len(self.simulation.writer.history().of(kind))

    def deliver(self, barcode):
        before = self.count(events.Drop)
        self.save(barcode)
        assert self.run(60, lambda: self.count(events.Drop) > before)
        assert self.run(10, lambda: self.has_ended(barcode))
        assert self.ask(HOME, "read", HOME, barcode).status.state.value == "delivered"
        self.run(20)


def test_a_healthy_transfer_repeats_no_signal_and_needs_no_timer(monkeypatch):
    site = Site(monkeypatch)
    site.deliver("P")
    assert (site.counts[Kind.INDUCT, "signals"], site.counts[Kind.EJECT, "signals"]) == (4, 3)
    assert site.counts[Kind.INDUCT, "alarms"] == 0
    assert site.counts[Kind.EJECT, "alarms"] <= 1  # its status may be due meanwhile


@pytest.mark.parametrize("every_s", [0.4, 1.0, 2.0])
def test_late_answers_begin_no_transfer_again_once_the_stations_have_met_one(monkeypatch, every_s):
    site = Site(monkeypatch)
    site.starve(every_s)
    site.deliver("first")
    before, site.counts = site.counters.copy(), Counter()
    for barcode in "PQR":
        site.deliver(barcode)
    since = site.counters - before
    assert (since["awards"], since["loading_called_off"], since["clearance_unused"]) == (3, 0, 0)
    assert max(site.counts.values()) <= 3 * 25, site.counts


def test_a_frozen_robot_keeps_a_parcel_from_a_prompt_one_only_for_a_moment(monkeypatch):
    site = Site(monkeypatch)
    site.on_sent = lambda signal, robot: (site.freeze(robot), setattr(site, "on_sent", lambda *_: None))
    site.save("P")
    assert site.run(3.5, lambda: site.count(events.Handover), step_s=0.1)
    assert site.counters["awards"] == 2


@pytest.mark.parametrize(("kind", "at"), [(Kind.INDUCT, Confirm), (Kind.INDUCT, Go), (Kind.EJECT, Go)])
def test_a_station_does_not_poll_a_robot_that_has_frozen_in_a_transfer(monkeypatch, kind, at):
    site, frozen = Site(monkeypatch), []

    def freeze(signal, robot):
        if isinstance(signal, at) and (kind is Kind.INDUCT or signal.deck is None) and not frozen:
            site.freeze(robot)
            frozen.append(robot)
            site.counts.clear()

    site.on_sent = freeze
    site.save("P")
    assert site.run(60, lambda: frozen, step_s=0.1)
    site.run(10)
    assert max(site.counts[kind, "signals"], site.counts[kind, "alarms"]) <= 25, site.counts
    site.simulation.hosts[frozen[0]].resume()
    assert site.run(60, lambda: site.has_ended("P"))
    assert site.ask(HOME, "read", HOME, "P").status.state.value == "delivered"
