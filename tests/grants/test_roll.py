"""An owner's roll at its keepers, step by step. `roll.pml` explores the interleavings."""

from operator import call

import pytest

from skerry.grants.messages import Ask, Report
from skerry.grants.roll import LISTED_S, Keeper, Roll, take_rolls_from
from skerry.grants.wire import CallFleet, KeepRoll, ReadRoll, RollRead
from skerry.model.ports import DISK_RESTORED, DiskError

KEEPERS, OWNER = range(100, 105), 200


class Disk(dict):
    is_full = False

    def load(self):
        return dict(self)

    def commit(self, changes):
        if self.is_full:
            raise DiskError
        self |= changes
        for key in [key for key, value in changes.items() if value is None]:
            del self[key]


class Site:
    def __init__(self):
        self.now, self.lives, self.holders, self.cut_off, self.sent = 0.0, {}, set(), set(), []
        self.disks, self.keepers = {station: Disk() for station in (*KEEPERS, OWNER)}, {}
        self.restart(*KEEPERS, OWNER)
        self.roll.on_fleet_called(self.lives[OWNER])
        self.run(1)

    def restart(self, *nodes):
        for node in nodes:
            life = self.lives[node] = self.lives.get(node, 0) + 1
            rolls = take_rolls_from(disk := self.disks[node])
            disk.pop(DISK_RESTORED, None)  # as the station's ledgers do
            self.keepers[node] = Keeper(life, disk, rolls, call, self.reply_of(node))
            if node == OWNER:
                self.roll = Roll(OWNER, life, KEEPERS, rolls.get(OWNER), self.to_keeper, lambda: self.holders)
        self.run(3.5)

    def to_keeper(self, node, message):
        self.sent.append((node, message))
        if node in self.cut_off or isinstance(message, CallFleet):
            return
        if isinstance(message, ReadRoll):
            self.keepers[node].on_read(OWNER, self.lives[OWNER], may_vouch=True)
        else:
            self.keepers[node].on_keep(OWNER, self.lives[OWNER], message)

    def reply_of(self, node):
        def reply(_, message):
            (self.roll.on_read if isinstance(message, RollRead) else self.roll.on_kept)(
                node, self.lives[node], message
            )

        return reply

    def run(self, for_s):
        for _ in range(round(10 * for_s)):
            self.now += 0.1
            for part in self.roll, *self.keepers.values():
                part.step(self.now)

    def ask(self, robot):
        self.roll.on_ask(robot, self.now)
        self.run(1)
        return robot in self.roll


def test_a_robot_may_be_granted_only_once_three_keepers_have_stored_it():
    site = Site()
    site.cut_off, site.disks[102].is_full = {100, 101}, True
    assert not site.ask(7)
    site.disks[102].is_full = False
    assert site.ask(7)


def test_a_listing_counts_under_new_keepers_only_once_those_have_stored_it():
    site = Site()
    assert site.ask(7)
    site.cut_off = {102, 103}
    site.roll.on_plan(range(101, 104))
    assert not site.ask(7)
    site.cut_off = set()
    assert site.ask(7)


def test_a_roll_outlives_a_power_cut_with_two_lost_disks_and_needs_all_keepers_then():
    site = Site()
    site.cut_off = {103, 104}
    assert site.ask(7)
    site.holders, site.cut_off = {7}, {102}
    site.disks[100].clear(), site.disks[101].clear()
    site.restart(*KEEPERS, OWNER)
    assert site.roll.inherited is None
    site.cut_off = set()
    site.run(1)
    assert site.roll.inherited == {7}


@pytest.mark.parametrize("fate", ["empty", "restored", "restored, and restarted again"])
def test_three_lost_disks_prove_nothing_so_the_owner_waits_for_a_call_of_the_fleet(fate):
    site = Site()
    backups = {keeper: Disk(site.disks[keeper] | {DISK_RESTORED: b""}) for keeper in (100, 101, 102)}
    site.cut_off = {103, 104}
    assert site.ask(7)
    site.holders, site.cut_off, site.roll.step = {7}, set(), lambda _: None
    site.disks |= {keeper: Disk() if fate == "empty" else backup for keeper, backup in backups.items()}
    site.restart(*KEEPERS if "again" in fate else ())
    site.sent.clear()
    site.restart(*KEEPERS, OWNER)
    assert site.roll.inherited is None and (100, CallFleet()) in site.sent
    site.roll.on_fleet_called(site.lives[OWNER] - 1)
    assert site.roll.inherited is None
    site.roll.on_fleet_called(site.lives[OWNER])
    assert site.roll.inherited == set()


def gone_back(*stations):
    """Robot 7 is granted while two keepers are cut off, and these stations then go back to snapshots."""
    site = Site()
    snapshots = {station: Disk(site.disks[station]) for station in stations}
    site.cut_off = {103, 104}
    assert site.ask(7)
    site.disks |= snapshots
    site.cut_off = set()
    return site


def test_an_owner_knows_its_holders_though_its_keepers_have_gone_back_to_snapshots():
    """Bug 4431."""
    site = gone_back(*KEEPERS)
    site.restart(*KEEPERS, OWNER)
    assert site.roll.inherited == {7}


@pytest.mark.parametrize("fate", [{}, {DISK_RESTORED: b""}], ids=["empty", "restored"])
def test_an_owner_that_has_lost_its_own_record_believes_no_keepers_disk(fate):
    site = gone_back(*KEEPERS)
    site.disks[OWNER] = Disk(site.disks[OWNER] | fate if fate else {})
    site.restart(*KEEPERS, OWNER)
    assert site.roll.inherited is None and (100, CallFleet()) in site.sent


def test_an_owner_that_has_lost_its_own_record_believes_current_ones():
    site = Site()
    assert site.ask(7)
    site.disks[OWNER].clear()
    site.restart(OWNER)
    assert site.roll.inherited == {7}


def test_a_robot_may_be_granted_only_once_the_owners_own_disk_has_it():
    site = Site()
    site.disks[OWNER].is_full = True
    assert not site.ask(7)
    site.disks[OWNER].is_full = False
    assert site.ask(7)


def test_snapshots_of_the_owner_and_three_keepers_look_like_a_power_cut_before_which_nothing_was_granted():
    """No owner can tell these histories apart, though only one of them has a holder."""
    calm, granted = Site(), gone_back(100, 101, 102, OWNER)
    assert granted.disks == calm.disks and granted.lives == calm.lives
    for site in calm, granted:
        site.restart(*KEEPERS, OWNER)
    assert calm.roll.inherited == set(), "a power cut with the disks kept waits for no idle robot"
    assert granted.roll.inherited == calm.roll.inherited


def test_an_idle_robot_is_struck_off_and_a_holder_never():
    site = Site()
    assert site.ask(7) and site.ask(8)
    site.holders = {8}
    site.run(2 * LISTED_S)
    assert (7 in site.roll, 8 in site.roll) == (False, True)
    site.restart(*KEEPERS, OWNER)
    assert site.roll.inherited == {8}


def test_a_late_write_replaces_no_newer_roll_even_after_the_keeper_has_restarted():
    site = Site()
    late = [sent for sent in site.sent if isinstance(sent[1], KeepRoll)]
    assert site.ask(7) and late
    site.holders = {7}
    for restarted in (), KEEPERS:
        site.restart(*restarted)
        site.roll.step = lambda _: None  # the owner has crashed, and mends nothing
        for node, message in late:
            site.to_keeper(node, message)
    site.restart(OWNER)
    assert site.roll.inherited == {7}


def test_robots_that_ask_nearby_share_one_write():
    site = Site()
    site.roll.overhear(Report(8, b"", (Ask(1, 2, 3),)), site.now)
    site.roll.overhear(Report(9, b"", holds=True), site.now)
    assert site.ask(7) and 8 in site.roll and 9 not in site.roll
    site.sent.clear()
    assert site.ask(8) and not site.sent
