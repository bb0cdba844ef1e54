"""Bug 730: stations and chutes that answer late must not be sent many times what prompt ones are."""

from collections import Counter
from random import Random

import pytest

from skerry.auction import STRATEGY
from skerry.model.node_names import Kind
from skerry.net.authenticated_channel import Channel
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Failpoints, Simulation
from tests.world.floors import fleet_setup_of

pytestmark = pytest.mark.full

ROWS = ["E.." * 8, *["." * 24] * 4, "S" * 24]
LOAD = "duration_s = 70\nfleet.robots = 30\nstations.queue = 40\nload = [{per_hour = 4000}]"
LATE = range(20, 40)


class Late(Failpoints):
    """For a while, each sync of an induct station and each round trip to a chute takes about so long."""

    def __init__(self, sync_s, chute_s):
        self._sync_s, self._chute_s, self._random = sync_s, chute_s, Random(1)
        self.is_on = self._is_with_a_chute = False

    def _about_ms(self, seconds):
        return 1 + int(1000 * seconds * self.is_on * self._random.uniform(0.5, 1.5))

    def sync_ms(self, node):
        return self._about_ms(self._sync_s)

    def is_cut(self, sender, to):
        self._is_with_a_chute = max(sender, to) >= Kind.EJECT
        return False

    def delays_ms(self, port):
        return (self._about_ms(self._chute_s / 2) if port == "wire" and self._is_with_a_chute else 1,)


def messages(sync_s=0.0, chute_s=0.0):
    """Those that are sent on the wire while it is late, and in as long a time well after that."""
    send, late, during, after = Channel.send, Late(sync_s, chute_s), Counter(), Counter()
    simulation = Simulation(fleet_setup_of(ROWS, LOAD), STRATEGY, MemoryWriter, None, late)

    def counting(channel, to, message):
        before, second = channel._counter, int(simulation.timeline.now)
        send(channel, to, message)
        if channel._name == "wire" and (second in LATE or second >= 50):
            (during if second in LATE else after)[type(message).__name__] += channel._counter - before

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Channel, "send", counting)
        simulation.run(0, lambda second: setattr(late, "is_on", second in LATE))
    assert not simulation.writer.history().of(events.Refuse)
    return during, after


@pytest.fixture(scope="module")
def prompt():
    return messages()[0]


@pytest.mark.parametrize(("sync_s", "times"), [(0.2, 1.5), (1.0, 2.5)])
def test_a_ledger_on_slow_disks_sends_little_more_than_on_quick_ones(prompt, sync_s, times):
    """It used to send three and five times as much."""
    late, _ = messages(sync_s=sync_s)
    assert late["Replicate"] <= times * prompt["Replicate"]


def test_no_ledger_moves_after_every_disk_has_stalled_together():
    class Stall(Failpoints):
        def sync_ms(self, node):
            now = simulation.timeline.now
            return int(1000 * (45 - now + random.uniform(0, 2))) if 20 <= now < 45 else 1

    random, simulation = (
        Random(1),
        Simulation(fleet_setup_of(ROWS, LOAD), STRATEGY, MemoryWriter, None, Stall()),
    )
    simulation.run(0)
    assert simulation.writer.counters["generation_formed"] == 8
    assert not simulation.writer.history().of(events.Refuse)


def test_late_chutes_are_not_taken_for_silent_ones(prompt):
    late, after = messages(chute_s=1.5)
    assert late["KeepCheckpoint"] <= 2 * prompt["KeepCheckpoint"]
    assert late["Ping"] + late["Inquiry"] <= 4 * prompt["Inquiry"]
    assert not after["RelayQuestion"]
