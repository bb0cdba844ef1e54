"""False stories in which a station gives a parcel up, each beside the nearest true one."""

import pytest
from msgspec.structs import replace

from skerry.induct import InductConfig
from skerry.model.node_names import NodeId, name_of
from skerry_testbed.history.events import (
    Apart,
    Down,
    Drop,
    Event,
    Fault,
    FaultEnd,
    Freeze,
    Handover,
    Note,
    OutcomeRead,
    Positions,
    Refuse,
    Retire,
    Retired,
    Setup,
    Start,
    Submit,
    Up,
)
from skerry_testbed.world.scenario import DiskFate
from tests.checker.story import EJECT, FOUR_STATIONS, INDUCT, Story

MIRRORS, STRANGER = (INDUCT + 1, INDUCT + 2, INDUCT + 3), INDUCT + 4
FOUR_REPLICAS = replace(FOUR_STATIONS, rows=["EEEEES"], mirrors_of={INDUCT: MIRRORS})
FETCHABLE, UNCONFIRMED, HASTY = ({(1, clause)} for clause in ("fetchable", "unconfirmed", "hasty"))
NEEDLESS = {(6, "needless 503")}
Broken = set[tuple[int, str]]


def given_up(reason: str, t: float = 900, unseen_s: float | None = None) -> OutcomeRead:
    return OutcomeRead("a", "undeliverable", reason, unseen_s, t=t)


def paused(node: NodeId, start: float, end: float) -> tuple[Event, Event]:
    return Down(node, "pause", t=start), Up(node, t=end)


def crashed(node: NodeId, start: float, end: float, disk: str = "kept") -> tuple[Event, Event]:
    return Down(node, "crash", disk, t=start), Up(node, t=end)


def apart(one: NodeId, other: NodeId, start: float = 10, end: float = 990) -> list[Event]:
    return [Apart([other], on, [one], t=t) for on, t in ((True, start), (False, end))]


def refused(*events: Event, setup: Setup = FOUR_REPLICAS) -> Broken:
    """The client tries from 100 s to 130 s."""
    request = Submit("b", INDUCT, EJECT, t=100), Refuse("b", 503, t=130)
    return Story(end=1000).add(setup, *request, *events).broken()


def on_belt(*events: Event) -> Broken:
    return Story(end=1000).saved().add(*events).broken()


def carried(*events: Event) -> Broken:
    """Robot 0 picks it up at 5 s."""
    return Story(end=1000).picked_up().add(*events).broken()


class TestGone:
    def test_an_outage_long_ago_is_no_excuse(self) -> None:
        assert on_belt(*paused(EJECT, 10, 30), given_up("eject_down")) == FETCHABLE
        assert carried(*paused(EJECT, 10, 30), given_up("unconfirmed")) == UNCONFIRMED
        assert not on_belt(*paused(EJECT, 870, 898), given_up("eject_down"))
        assert not carried(*paused(EJECT, 870, 898), given_up("unconfirmed"))

    def test_unless_the_client_has_not_been_told_anything_since(self) -> None:
        assert not on_belt(*paused(EJECT, 10, 30), given_up("eject_down", unseen_s=870))
        assert on_belt(*paused(EJECT, 10, 30), given_up("eject_down", unseen_s=860)) == FETCHABLE

    def test_nor_is_one_that_has_only_just_begun(self) -> None:
        assert on_belt(*paused(EJECT, 99.9, 121), given_up("eject_down", 100)) == FETCHABLE
        assert on_belt(*paused(EJECT, 81, 121), given_up("eject_down", 100)) == FETCHABLE
        assert not on_belt(*paused(EJECT, 79, 121), given_up("eject_down", 100))


def test_a_partition_between_machines_is_an_excuse_while_it_lasts() -> None:
    cut, healed = (Apart([*MIRRORS, EJECT], on, t=t) for on, t in ((True, 10), (False, 500)))
    assert not on_belt(cut, healed, given_up("eject_down", 400))
    assert on_belt(cut, healed, given_up("eject_down")) == FETCHABLE
    assert not carried(cut, healed, given_up("carrier_lost"))
    assert (
        not Story().add(FOUR_STATIONS, cut, Submit("b", INDUCT, EJECT, t=20), Refuse("b", 503, t=50)).broken()
    )


class TestPartition:
    """Each induct station is on a machine of its own."""

    def test_503_needs_two_mirrors_of_three_out_of_reach(self) -> None:
        assert refused(*apart(INDUCT, STRANGER)) == NEEDLESS
        assert refused(*apart(INDUCT + 1, INDUCT + 2)) == NEEDLESS
        assert refused(*apart(INDUCT, INDUCT + 1)) == NEEDLESS
        assert not refused(*apart(INDUCT, INDUCT + 1), *apart(INDUCT + 2, INDUCT))

    def test_or_one_while_the_station_catches_up_or_the_other_is_retired(self) -> None:
        cut = apart(INDUCT, INDUCT + 1, start=50)
        assert not refused(*cut, *crashed(INDUCT, 55, 60))
        assert refused(*cut, *crashed(INDUCT, 5, 10)) == NEEDLESS
        assert not refused(*cut, Retire(INDUCT + 2, t=20))

    def test_and_at_the_last_try(self) -> None:
        for end, broken in ((101, NEEDLESS), (125, set())):
            cuts = (event for mirror in (1, 2) for event in apart(INDUCT, INDUCT + mirror, end=end))
            assert refused(*cuts) == broken

    def test_an_eject_station_is_gone_only_for_those_who_miss_it(self) -> None:
        assert on_belt(FOUR_STATIONS, *apart(INDUCT + 3, EJECT), given_up("eject_down")) == FETCHABLE
        assert not on_belt(FOUR_STATIONS, *apart(INDUCT, EJECT), given_up("eject_down"))

    def test_and_only_for_a_ledger_that_can_commit(self) -> None:
        split = [event for far in (INDUCT + 1, INDUCT + 2) for event in apart(INDUCT, far, end=890)]
        assert on_belt(FOUR_STATIONS, *split, *apart(INDUCT, EJECT), given_up("eject_down")) == FETCHABLE
        assert not on_belt(FOUR_STATIONS, *split, *apart(INDUCT, EJECT), given_up("eject_down", 920))

    def test_a_working_ledger_that_cannot_reach_the_eject_station_holds_up_a_carrier_that_waits(self) -> None:
        cut = FOUR_STATIONS, *apart(INDUCT, EJECT, end=800), given_up("carrier_lost")
        stalled = [event for far in (INDUCT + 1, INDUCT + 2) for event in apart(INDUCT, far, end=800)]
        assert not carried(*cut)
        assert carried(*cut, *stalled) == carried(*cut, Drop("a", 0, None, t=430)) == HASTY

    def test_a_parcel_is_held_up_only_by_a_cut_between_those_who_handle_it(self) -> None:
        assert carried(FOUR_STATIONS, *apart(INDUCT, INDUCT + 3), given_up("carrier_lost")) == HASTY
        assert not carried(FOUR_STATIONS, *apart(EJECT, 0), given_up("carrier_lost"))


class TestEvidenceLost:
    def test_a_disk_that_was_lost_before_the_pickup_held_no_receipt(self) -> None:
        assert carried(*crashed(EJECT, 2, 3, "empty"), given_up("unconfirmed")) == UNCONFIRMED
        assert not carried(*crashed(EJECT, 6, 7, "empty"), given_up("unconfirmed"))

    def test_a_failing_disk_loses_something_only_in_a_crash(self) -> None:
        failing = Fault(1, "failing_disk", [EJECT], t=10), FaultEnd(1, t=15), given_up("unconfirmed")
        assert carried(*failing) == UNCONFIRMED
        assert carried(*failing, *crashed(EJECT, 6, 7)) == UNCONFIRMED
        assert not carried(*failing, *crashed(EJECT, 14, 16))

    def test_a_whole_commit_quorum_that_is_retired_is_beyond_the_bound(self) -> None:
        own = Retire(INDUCT, [INDUCT + 1, INDUCT + 2], t=300), given_up("unconfirmed")
        assert on_belt(*own) == UNCONFIRMED
        assert on_belt(*own, Retire(INDUCT + 3, t=300)) == UNCONFIRMED
        assert on_belt(*own, Retire(INDUCT + 1, t=300)) == UNCONFIRMED
        assert not on_belt(*own, Retire(INDUCT + 1, t=300), Retire(INDUCT + 2, t=300))

    def test_only_a_write_off_that_leaves_no_majority_ends_the_tasks_of_a_living_station(self) -> None:
        def written_off(*mirrors: NodeId, t: float = 300, accept_loss: bool = True) -> Broken:
            asked = (Retire(mirror, accept_loss=accept_loss, t=t) for mirror in mirrors)
            return on_belt(FOUR_REPLICAS, *asked, given_up("unconfirmed"))

        assert not written_off(*MIRRORS[:2])
        assert written_off(MIRRORS[0]) and written_off(MIRRORS[0], STRANGER)
        assert written_off(*MIRRORS[:2], accept_loss=False) and written_off(*MIRRORS[:2], t=950)

    def test_and_it_excuses_no_other_reason(self) -> None:
        sealed = FOUR_REPLICAS, *(Retire(mirror, accept_loss=True, t=300) for mirror in MIRRORS[:2])
        assert not carried(*sealed, given_up("unconfirmed"))
        assert carried(*sealed, given_up("carrier_lost")) == HASTY
        assert on_belt(*sealed, given_up("eject_down")) == FETCHABLE


class TestCrashInTheActOfTaking:
    """The eject station, on cell 9, crashes at 30 s and is back at 35 s with its disk."""

    CARRIER_DIES = Down(0, "crash", t=30.5)

    def story(self, *events: Event, cell: int = 9, seen_at: float = 29.5) -> Broken:
        seen = Positions.of([0], [cell], [True])
        seen.t = seen_at
        setup = Setup("s", 1, "a", "sim", 3, ["E........S"], scenario={"fleet": {"speed_m_s": [1, 2]}}, t=0)
        return carried(setup, seen, *crashed(EJECT, 30, 35), given_up("unconfirmed"), *events)

    def dropped(self, *events: Event) -> Broken:
        return self.story(Drop("a", 0, EJECT, t=28.1), *events)

    def test_is_an_excuse_after_a_drop_only_if_the_carrier_could_not_speak_either(self) -> None:
        assert not self.dropped(self.CARRIER_DIES)
        assert self.dropped() == UNCONFIRMED
        assert self.dropped(Down(0, "crash", t=40)) == UNCONFIRMED
        assert self.dropped(Down(1, "crash", t=30.5)) == UNCONFIRMED

    def test_and_without_one_only_if_the_carrier_has_since_stopped_or_used_the_reject_lane(self) -> None:
        """Only its own word could then show that the chute has not had the parcel."""
        assert not self.story(self.CARRIER_DIES)
        assert not self.story(Down(0, "crash", t=40))
        assert not self.story(Drop("a", 0, None, t=300))
        assert self.story() == UNCONFIRMED
        assert self.story(Down(1, "crash", t=30.5)) == UNCONFIRMED
        assert self.story(Drop("a", 0, None, t=300), cell=7) == UNCONFIRMED

    def test_a_station_that_is_paused_just_after_its_start_has_not_had_its_moment_to_listen(self) -> None:
        assert not self.dropped(*paused(EJECT, 36, 41), Down(0, "crash", t=41.9))
        assert self.dropped(*paused(EJECT, 36, 41), Down(0, "crash", t=42.1)) == UNCONFIRMED
        assert self.dropped(*paused(EJECT, 37.1, 41), Down(0, "crash", t=38)) == UNCONFIRMED

    def test_nor_has_one_that_crashes_again(self) -> None:
        assert not self.dropped(*crashed(EJECT, 35.1, 50), Down(0, "crash", t=51.8))
        assert self.dropped(*crashed(EJECT, 35.1, 50), Down(0, "crash", t=52.1)) == UNCONFIRMED

    @pytest.mark.parametrize("since", [30, 35, 36])
    def test_nor_has_one_in_whose_place_another_sites_machine_stands(self, since: float) -> None:
        misplaced = Fault(1, "other_site", [EJECT], t=since), FaultEnd(1, t=46)
        heard_by = 48 - max(since - 35, 0)
        assert not self.dropped(*misplaced, Down(0, "crash", t=heard_by - 0.1))
        assert self.dropped(*misplaced, Down(0, "crash", t=heard_by + 0.1)) == UNCONFIRMED
        assert self.dropped(*misplaced) == UNCONFIRMED

    def test_the_carrier_must_have_been_there_before_the_crash(self) -> None:
        assert self.story(seen_at=31.9) == UNCONFIRMED
        assert self.story(Down(0, "crash", t=32), seen_at=31.9) == UNCONFIRMED
        assert self.story(self.CARRIER_DIES, cell=7) == UNCONFIRMED
        assert not self.story(self.CARRIER_DIES, cell=8)

    def test_there_was_time_to_write_down_what_happened_earlier(self) -> None:
        assert self.story(Down(0, "pause", t=25)) == UNCONFIRMED
        assert self.story(Drop("a", 0, EJECT, t=25), self.CARRIER_DIES) == UNCONFIRMED


class TestCarrierLost:
    def test_not_if_nothing_held_it_up(self) -> None:
        assert carried(given_up("carrier_lost", 6), Drop("a", 0, None, t=30)) == HASTY
        assert carried(given_up("carrier_lost")) == HASTY
        assert carried(given_up("carrier_lost"), *paused(0, 10, 12), *paused(1, 10, 800)) == HASTY

    def test_nor_at_once(self) -> None:
        assert carried(given_up("carrier_lost", 20), *paused(0, 6, 800)) == HASTY

    @pytest.mark.parametrize(
        "delay",
        [
            paused(0, 10, 800),
            paused(EJECT, 10, 300),
            (Freeze(True, t=10), Freeze(False, t=800)),
        ],
    )
    def test_what_may_hold_it_up(self, delay: tuple[Event, ...]) -> None:
        assert not carried(given_up("carrier_lost"), *delay)

    def test_a_carrier_that_has_lost_its_plan_is_held_up_until_it_knows_its_eject_station(self) -> None:
        def learns_at(t: float, disk: str = "empty", robot: NodeId = 0) -> Broken:
            old = Note(robot, "plan_held", {"ejects": ["eject-1"]}, t=11)
            new = Note(robot, "plan_held", {"ejects": ["eject-0", "eject-1"]}, t=t)
            return carried(given_up("carrier_lost"), *crashed(robot, 10, 11, disk), old, new)

        assert not learns_at(800) and not learns_at(800, "old")
        assert learns_at(12) == learns_at(800, "kept") == learns_at(800, robot=1) == HASTY
        assert carried(given_up("carrier_lost"), *crashed(0, 10, 11, "empty")) == HASTY

    def test_a_ledger_that_cannot_commit_is_no_excuse(self) -> None:
        stalled = FOUR_STATIONS, *paused(INDUCT, 10, 800), *paused(MIRRORS[0], 10, 800)
        assert carried(given_up("carrier_lost"), *stalled, Drop("a", 0, None, t=430)) == HASTY

    @pytest.mark.parametrize(("charge", "broken"), [(0.079, set()), (0.081, HASTY)])
    def test_a_battery_that_only_just_reaches_a_charger_is_one(self, charge: float, broken: Broken) -> None:
        scenario = {"fleet": {"speed_m_s": [1, 2]}, "battery": {"run_s": 100, "idle_share": 0.2, "plug_s": 5}}
        setup = Setup("s", 1, "a", "sim", 3, ["E....C...S"], scenario=scenario, t=0)
        rejected = setup, Drop("a", 0, None, charge, t=430), given_up("carrier_lost")
        assert carried(*rejected, *paused(INDUCT, 10, 800)) == broken
        assert carried(*rejected) == HASTY  # nothing kept it waiting

    def test_a_second_counts_once_however_many_faults_share_it(self) -> None:
        lost = FOUR_STATIONS, given_up("carrier_lost")
        assert carried(*lost, *apart(0, EJECT, 10, 11.3), *apart(EJECT, 0, 10, 11.3)) == HASTY
        assert carried(*lost, *paused(0, 10, 12.6), *paused(EJECT, 10, 12.6)) == HASTY

    @pytest.mark.parametrize("station", [STRANGER, MIRRORS[0], INDUCT])
    def test_no_one_induct_station_can_hold_it_up(self, station: NodeId) -> None:
        assert carried(FOUR_STATIONS, given_up("carrier_lost"), *paused(station, 10, 800)) == HASTY

    def test_nor_two_replicas_that_are_out_in_turn(self) -> None:
        in_turn = *paused(INDUCT, 10, 300), *paused(MIRRORS[0], 300, 800)
        assert carried(FOUR_STATIONS, given_up("carrier_lost"), *in_turn) == HASTY


KEPT_ELSEWHERE = Note(INDUCT, "keepers", {"groups": [["eject-9"]], "volume": 0}, t=0)
"""The station's keeper is never away, so that only its other waits for eject stations are judged."""


class TestCannotSave:
    def test_not_for_a_stranger_or_one_mirror(self) -> None:
        assert refused(*paused(STRANGER, 50, 900)) == NEEDLESS
        assert refused(*crashed(MIRRORS[0], 50, 900), *crashed(STRANGER, 50, 900)) == NEEDLESS
        assert not refused(*crashed(MIRRORS[0], 50, 900), *paused(MIRRORS[1], 50, 900))

    def test_but_for_one_mirror_of_two(self) -> None:
        assert refused(*crashed(INDUCT + 3, 50, 900), setup=FOUR_STATIONS) == NEEDLESS
        assert not refused(*crashed(MIRRORS[0], 50, 900), setup=FOUR_STATIONS)

    def test_not_for_trouble_that_left_time_to_save_in(self) -> None:
        assert refused(*crashed(INDUCT, 100, 105)) == NEEDLESS
        assert refused(*paused(INDUCT, 120, 129)) == NEEDLESS
        assert not refused(*crashed(INDUCT, 100, 129))

    @pytest.mark.parametrize("restarted", [INDUCT, MIRRORS[1]])
    def test_a_replica_that_restarts_needs_all_the_others(self, restarted: NodeId) -> None:
        assert not refused(*crashed(MIRRORS[0], 50, 900), *crashed(restarted, 60, 61))
        assert refused(*crashed(MIRRORS[0], 50, 900), *crashed(restarted, 40, 41)) == NEEDLESS
        retired = Retire(MIRRORS[0], t=80)
        assert refused(*crashed(MIRRORS[0], 50, 900), *crashed(restarted, 60, 61), retired) == NEEDLESS

    def test_on_two_hosts_a_restart_waits_for_its_eject_station_or_an_operator(self) -> None:
        def dies_after(seconds: float, hosts: str, *more: Event) -> Broken:
            named = {name_of(INDUCT + number): host for number, host in enumerate(hosts)}
            plan = Note(INDUCT, "plan_signed", {"hosts": named}, t=0)
            return refused(plan, *crashed(INDUCT, 60, 61), *crashed(MIRRORS[0], 61 + seconds, 900), *more)

        away = crashed(EJECT, 50, 900)
        confirmed = Note(INDUCT, "plan_confirmed", {"version": 1}, t=66)
        assert not dies_after(9, "aabb", *away)
        assert not dies_after(7, "aabb", *crashed(EJECT, 50, 66))
        assert dies_after(9, "aabb", *crashed(EJECT, 50, 66)) == dies_after(4, "aabb") == NEEDLESS
        assert dies_after(9, "aabb", *away, confirmed) == NEEDLESS
        assert dies_after(4, "aabc", *away, KEPT_ELSEWHERE) == NEEDLESS

    def test_a_station_that_restarts_waits_for_the_witnesses_of_its_plan_and_no_longer(self) -> None:
        def restarts(*more: Event) -> Broken:
            hosts = {name_of(INDUCT + number): host for number, host in enumerate("abcde")}
            plan = Note(INDUCT, "plan_signed", {"hosts": hosts}, t=0)
            return refused(plan, KEPT_ELSEWHERE, *crashed(INDUCT, 60, 61), *more)

        stranger, eject = crashed(STRANGER, 50, 900), crashed(EJECT, 50, 900)
        assert not restarts(*stranger, *eject)
        assert restarts(*stranger) == restarts(*eject) == NEEDLESS
        assert restarts(*stranger, *crashed(EJECT, 65, 900)) == NEEDLESS
        assert restarts(*stranger, *eject, Note(INDUCT, "plan_confirmed", {}, t=66)) == NEEDLESS
        assert restarts(*stranger, *eject, Note(INDUCT, "plan_confirmed", {}, t=40)) != NEEDLESS

    def test_a_start_waits_for_its_keepers_or_an_operator_and_no_longer(self) -> None:
        def replaced(*more: Event, disk: str = "empty", founded_s: float = 1) -> Broken:
            groups = [[name_of(node) for node in (INDUCT, *MIRRORS)]]
            founding = Note(INDUCT, "replicas", {"induct": name_of(INDUCT), "groups": groups}, t=founded_s)
            return refused(founding, *crashed(INDUCT, 60, 61, disk), *more)

        def confirmed(t: float) -> Note:
            return Note(INDUCT, "plan_confirmed", {"version": 1}, t=t)

        away = crashed(EJECT, 50, 900)
        assert not replaced(*away) and not replaced(*away, disk="kept")
        assert replaced() == replaced(disk="kept") == NEEDLESS
        assert replaced(*crashed(EJECT, 50, 70)) == replaced(*crashed(EJECT, 70, 900)) == NEEDLESS
        assert not replaced(*away, founded_s=62) and replaced(founded_s=62) == NEEDLESS
        assert replaced(*away, confirmed(70)) == NEEDLESS
        assert not replaced(*away, confirmed(40))
        assert not replaced(*away, confirmed(70), *paused(MIRRORS[0], 50, 80), *crashed(INDUCT, 75, 76))

    def test_it_waits_for_half_of_its_three_keepers_and_for_no_other_eject_station(self) -> None:
        def replaced(ejects: int, away: range, disk: str = "empty") -> Broken:
            groups = [[name_of(node) for node in (INDUCT, *MIRRORS)]]
            founding = Note(INDUCT, "replicas", {"induct": name_of(INDUCT), "groups": groups}, t=1)
            crashes = (event for number in away for event in crashed(EJECT + number, 50, 900))
            setup = replace(FOUR_REPLICAS, rows=["EEEEE" + "S" * ejects])
            return refused(founding, *crashed(INDUCT, 60, 61, disk), *crashes, setup=setup)

        assert not replaced(3, range(2)) and not replaced(7, range(2))
        assert replaced(2, range(1)) == replaced(3, range(1)) == replaced(7, range(3, 7)) == NEEDLESS
        assert not replaced(3, range(2), "old") and replaced(3, range(1), "old") == NEEDLESS

    def test_on_two_hosts_an_emptied_eject_station_counts_once_a_serving_station_could_hear_it(self) -> None:
        def emptied(at: float, restarted: tuple[NodeId, ...], *more: Event, hosts: str = "aabb") -> Broken:
            named = {name_of(INDUCT + number): host for number, host in enumerate(hosts)}
            plan = Note(INDUCT, "plan_signed", {"hosts": named}, t=0)
            restarts = (event for station in restarted for event in crashed(station, 60, 61))
            down, up = crashed(EJECT, at, at + 1)
            return refused(plan, replace(down, disk="empty"), up, *restarts, *more)

        everybody = (INDUCT, *MIRRORS, STRANGER)
        assert not emptied(59, everybody)
        assert emptied(50, everybody) == emptied(59, (INDUCT,)) == NEEDLESS
        assert emptied(59, everybody, hosts="aabc") == NEEDLESS
        confirmations = (Note(station, "plan_confirmed", {"version": 1}, t=66) for station in everybody)
        assert emptied(59, everybody, *confirmations) == NEEDLESS
        earlier = (Note(station, "plan_confirmed", {"version": 1}, t=40) for station in everybody)
        assert not emptied(59, everybody, *earlier)  # a confirmation holds only until the next start

    def test_a_station_that_needs_the_waiting_one_to_recover_cannot_vouch_for_it(self) -> None:
        def others_restart_at(at: float, disk: str = "empty") -> Broken:
            named = {name_of(INDUCT + number): host for number, host in enumerate("aabb")}
            plan = Note(INDUCT, "plan_signed", {"hosts": named}, t=0)
            restarts = (event for station in (*MIRRORS, STRANGER) for event in crashed(station, at, at + 1))
            return refused(plan, *crashed(INDUCT, 40, 61), *restarts, *crashed(EJECT, 52, 53, disk))

        assert not others_restart_at(45)
        assert others_restart_at(30) == others_restart_at(45, "kept") == NEEDLESS

    def test_on_two_hosts_a_new_plan_renews_the_wait_only_of_stations_that_have_yet_to_recover(self) -> None:
        def new_plan_at(*times_s: float) -> Broken:
            named = {name_of(INDUCT + number): host for number, host in enumerate("aabb")}
            events: list[Event] = [Note(INDUCT, "plan_signed", {"hosts": named}, t=0)]
            for station in (INDUCT, *MIRRORS, STRANGER):
                events += crashed(station, 60, 61)
                events += [Note(station, "plan_held", {"ejects": ["eject-0"]}, t=t) for t in (0, *times_s)]
            return refused(*events, *paused(MIRRORS[0], 61.5, 80), *crashed(EJECT, 70, 71, "empty"))

        assert not new_plan_at(75)
        assert new_plan_at() == new_plan_at(65) == new_plan_at(90) == NEEDLESS

    def test_a_confirmation_vouches_for_no_eject_station_if_no_station_has_recovered_since(self) -> None:
        named = {name_of(INDUCT + number): host for number, host in enumerate("aabb")}
        down, up = crashed(EJECT, 59, 60)
        history = [Note(INDUCT, "plan_signed", {"hosts": named}, t=0), replace(down, disk="empty"), up]
        for station in (INDUCT, *MIRRORS, STRANGER):  # none of them records a generation between its crashes
            confirmed = Note(station, "plan_confirmed", {"version": 1}, t=66)
            history += [*crashed(station, 60, 61), confirmed, *crashed(station, 72, 73)]
        assert not refused(*history)
        in_office = (Note(station, "epoch", {"epoch": 2}, t=67) for station in (INDUCT, *MIRRORS, STRANGER))
        assert refused(*history, *in_office) == NEEDLESS

    def test_a_confirmed_station_that_never_takes_office_has_no_excuse_until_it_crashes(self) -> None:
        named = {name_of(INDUCT + number): host for number, host in enumerate("aabb")}
        down, up = crashed(EJECT, 59, 60)
        history = [Note(INDUCT, "plan_signed", {"hosts": named}, t=0), replace(down, disk="empty"), up]
        for station in (INDUCT, *MIRRORS, STRANGER):
            confirmed = Note(station, "plan_confirmed", {"version": 1}, t=66)
            history += [*crashed(station, 60, 61), confirmed, *crashed(station, 200, 201)]
        assert refused(*history) == NEEDLESS

    def test_so_does_a_retirement_that_leaves_two_hosts(self) -> None:
        def restarted_at(t: float, hosts: str = "abc") -> Broken:
            named = {name_of(INDUCT + number): host for number, host in enumerate(hosts)}
            plan = Note(INDUCT, "plan_signed", {"hosts": named}, t=0)
            write_off = Retire(MIRRORS[1], accept_loss=True, t=70), Retired(MIRRORS[1], t=71)
            down = *crashed(INDUCT, t - 1, t), *crashed(MIRRORS[1], 50, 900), *crashed(EJECT, 68, 900)
            return refused(plan, KEPT_ELSEWHERE, *write_off, *down, setup=FOUR_STATIONS)

        assert not restarted_at(60)
        assert restarted_at(40) == restarted_at(60, "abcd") == NEEDLESS

    def test_on_two_hosts_new_eject_disks_excuse_only_a_wait_that_a_station_has_to_make(self) -> None:
        def after_a_power_cut(ejects: int, disks: list[DiskFate], *more: Event) -> Broken:
            named = {name_of(INDUCT + number): host for number, host in enumerate("aabb")}
            plan = Note(INDUCT, "plan_signed", {"hosts": named}, t=0)
            setup = replace(FOUR_STATIONS, rows=["EEEE" + "S" * ejects])
            cut = [event for station in (INDUCT, *MIRRORS, STRANGER) for event in crashed(station, 60, 61)]
            cut += [event for n, disk in enumerate(disks) for event in crashed(EJECT + n, 59, 60, disk)]
            return refused(plan, *cut, *more, setup=setup)

        def added_to(first: int, ejects: int) -> list[Event]:
            return [
                Note(station, "plan_held", {"ejects": [name_of(EJECT + n) for n in range(count)]}, t=t)
                for station in (INDUCT, *MIRRORS, STRANGER)
                for t, count in ((0, first), (61, ejects))
            ]

        assert after_a_power_cut(1, ["old"]) == NEEDLESS
        assert not after_a_power_cut(1, ["old"], Note(EJECT, "disk_is_new", {}, t=60))
        says_so = Note(EJECT, "disk_is_new", {}, t=71)
        assert not after_a_power_cut(1, ["old"], *crashed(EJECT, 60, 71), says_so)  # it died as it started
        assert after_a_power_cut(1, ["old"], *crashed(EJECT, 60.5, 71), says_so) == NEEDLESS
        assert after_a_power_cut(3, ["empty"]) == NEEDLESS
        assert not after_a_power_cut(2, ["empty"])
        assert not after_a_power_cut(2, ["empty"], *crashed(EJECT + 1, 50, 900))
        assert not after_a_power_cut(2, ["empty"] * 2) and not after_a_power_cut(3, ["empty"] * 2)
        assert after_a_power_cut(4, [], *added_to(1, 4)) == NEEDLESS
        assert not after_a_power_cut(4, ["empty"], *added_to(1, 4))

    def test_a_station_that_lacks_the_plan_of_a_new_eject_station_cannot_vouch_for_it(self) -> None:
        def taken_at(t: float, signed_s: float = 50) -> Broken:
            stations = (INDUCT, *MIRRORS, STRANGER)
            hosts = {"hosts": {name_of(INDUCT + number): host for number, host in enumerate("aabb")}}
            events: list[Event] = [Note(INDUCT, "plan_signed", hosts, t=at) for at in (0, signed_s)]
            for station in stations:
                events += [Note(station, "plan_held", {"ejects": ["eject-0"]}, t=at) for at in (0, t)]
                events += crashed(station, 60, 61)
            return refused(*events, *crashed(EJECT, 49, 51, "empty"))

        assert not taken_at(59)
        assert taken_at(55) == taken_at(59, signed_s=52) == NEEDLESS

    def test_on_two_hosts_a_new_station_waits_while_half_of_its_plans_eject_stations_are_away(self) -> None:
        def on(hosts: str, *more: Event) -> Broken:
            named = {name_of(INDUCT + number): host for number, host in enumerate(hosts)}
            request = Submit("b", INDUCT, EJECT, t=100), Refuse("b", 503, t=130)
            plan = Note(INDUCT, "plan_signed", {"hosts": named}, t=0)
            setup = replace(FOUR_STATIONS, rows=["EEEESSS"])
            return Story(end=1000).add(setup, plan, *request, *more).broken()

        one, both = crashed(EJECT, 0, 900), (*crashed(EJECT, 0, 900), *crashed(EJECT + 1, 0, 900))
        assert not on("aabb", *both)
        assert not on("aabb", *one, Note(INDUCT, "plan_held", {"ejects": ["eject-0", "eject-1"]}, t=0))
        assert on("aabb", *one) == on("aabc", *both, KEPT_ELSEWHERE) == NEEDLESS
        assert on("aabb", *one, *crashed(EJECT + 1, 50, 900)) == NEEDLESS
        in_turn = *one, *crashed(EJECT + 1, 0, 60), *crashed(EJECT + 2, 50, 900)
        assert on("aabb", *in_turn, KEPT_ELSEWHERE) == NEEDLESS

    def test_a_ledger_is_lost_only_with_its_own_stations_disk_and_a_mirrors(self) -> None:
        def losing(*nodes: NodeId) -> Broken:
            losses = (event for node in nodes for event in crashed(node, 10, 12, "empty"))
            return refused(*losses, setup=FOUR_STATIONS)

        assert not losing(INDUCT, MIRRORS[0])
        assert losing(INDUCT, INDUCT + 3) == losing(*MIRRORS[:2]) == NEEDLESS


def test_a_retirement_that_has_to_be_refused_does_not_spare_a_restart_that_mirror() -> None:
    mirror = MIRRORS[0]
    asked = *paused(mirror, 50, 900), *crashed(INDUCT, 60, 61), Retire(mirror, t=70)

    def moving(t: float, *groups: tuple[NodeId, ...]) -> Note:
        names = [list(map(name_of, group)) for group in groups]
        return Note(mirror, "replicas", {"induct": name_of(mirror), "groups": names}, t=t)

    half_moved = moving(40, (*MIRRORS, INDUCT), (mirror, INDUCT))
    assert refused(*asked) == NEEDLESS
    assert not refused(*asked, half_moved)
    assert refused(*asked, half_moved, moving(45, (*MIRRORS, INDUCT))) == NEEDLESS
    assert refused(*asked, half_moved, Retired(mirror, t=80)) == NEEDLESS
    assert refused(*asked, half_moved, Retire(mirror, accept_loss=True, t=80)) == NEEDLESS


def test_nor_does_one_that_is_refused_for_a_ledger_that_has_not_been_founded() -> None:
    """Bug 310. A third station is added and cut off, and the two replicas of the first ledger restart."""
    second, third = MIRRORS[:2]

    def signed(t: float, *stations: NodeId) -> Note:
        names = list(map(name_of, stations))
        mirrors_of = {name: [other for other in names if other != name] for name in names}
        return Note(INDUCT, "plan_signed", {"hosts": {n: n for n in names}, "mirrors_of": mirrors_of}, t=t)

    def held(t: float, *replicas: NodeId) -> Note:
        fields = {"induct": name_of(replicas[0]), "groups": [list(map(name_of, replicas))]}
        return Note(replicas[0], "replicas", fields, t=t)

    def grown(*more: Event) -> Broken:
        plans = (
            Note(INDUCT, "replanned", {}, t=0),
            signed(0, INDUCT, second),
            signed(40, INDUCT, *MIRRORS[:2]),
        )
        founded = held(1, INDUCT, second), held(1, second, INDUCT)
        cut = Fault(1, "wire_cut", [third], t=40), FaultEnd(1, t=900), Retire(third, t=70)
        mirrors_of = {INDUCT: (second, third), second: (third, INDUCT), third: (INDUCT, second)}
        return refused(*plans, *founded, *cut, *more, setup=replace(FOUR_STATIONS, mirrors_of=mirrors_of))

    restarts = *crashed(INDUCT, 60, 61), *crashed(second, 60, 61)
    assert not grown(*restarts)
    assert grown() == NEEDLESS
    assert grown(*restarts, Retired(third, t=80)) == NEEDLESS
    assert grown(*restarts, Retire(third, accept_loss=True, t=80)) == NEEDLESS
    assert grown(*restarts, signed(50, INDUCT, *MIRRORS)) == NEEDLESS  # four replicas can spare one


class TestFiveReplicas:
    A, B, C, D, E = range(INDUCT + 1, INDUCT + 6)
    SETUP = replace(FOUR_STATIONS, rows=["EEEEEES"], mirrors_of={INDUCT: (A, B, C, D)})

    def refused(self, *events: Event) -> Broken:
        request = Submit("b", INDUCT, EJECT, t=100), Refuse("b", 503, t=130)
        return Story(end=1000).add(self.SETUP, *request, *events).broken()

    def moved(self, t: float, *mirrors: NodeId) -> Note:
        groups = [[name_of(node) for node in (INDUCT, *mirrors)]]
        return Note(INDUCT, "replicas", {"induct": name_of(INDUCT), "groups": groups}, t=t)

    def test_one_dead_station_excuses_nothing_whoever_restarts(self) -> None:
        restarts = [event for node in (INDUCT, self.B, self.C, self.D) for event in crashed(node, 60, 61)]
        assert self.refused(*crashed(self.A, 50, 900), *restarts) == NEEDLESS

    def test_two_do_unless_one_was_replaced_or_written_off(self) -> None:
        two = *crashed(self.A, 20, 900), *paused(self.B, 90, 900)
        assert not self.refused(*two)
        assert self.refused(*two, self.moved(50, self.B, self.C, self.D, self.E)) == NEEDLESS
        written_off = [Retire(node, accept_loss=True, t=91) for node in (self.A, self.B)]
        assert self.refused(*two, *written_off) == NEEDLESS
        assert not self.refused(*two, Retire(self.A, t=91), Retire(self.B, t=91))

    def test_of_six_replicas_two_excuse_nothing_until_the_station_restarts(self) -> None:
        self.SETUP = replace(self.SETUP, mirrors_of={INDUCT: (self.A, self.B, self.C, self.D, self.E)})
        two = *crashed(self.A, 85, 900), *paused(self.B, 90, 900)
        assert self.refused(*two) == NEEDLESS
        assert not self.refused(*two, *crashed(INDUCT, 95, 96))

    def test_two_lost_disks_excuse_nothing(self) -> None:
        assert self.refused(*crashed(INDUCT, 10, 12, "empty"), *crashed(self.A, 10, 12, "old")) == NEEDLESS

    def test_three_excuse_a_refusal_only_if_none_had_caught_up(self) -> None:
        def losing(gap_s: float) -> Broken:
            times = ((self.A, 10), (self.B, 10 + gap_s), (self.C, 10 + 2 * gap_s))
            return self.refused(*(event for node, t in times for event in crashed(node, t, t + 2, "empty")))

        assert (losing(1), losing(20)) == (set(), NEEDLESS)

    def test_a_retired_station_is_a_lost_disk_only_until_it_is_replaced(self) -> None:
        moves = Retire(self.A, t=10), self.moved(20, self.B, self.C, self.D, self.E)
        lost = *crashed(self.B, 50, 52, "empty"), *crashed(self.C, 50, 52, "empty")
        assert not self.refused(moves[0], *lost)
        assert self.refused(*moves, *lost) == NEEDLESS

    def signed(self, t: float, hosts: str) -> Note:
        """A letter for each induct station's host."""
        named = {name_of(INDUCT + number): host for number, host in enumerate(hosts)}
        return Note(INDUCT, "plan_signed", {"hosts": named}, t=t)

    def test_a_new_ledger_may_wait_for_a_dead_station_only_if_an_old_one_could_have_fewer_than_five(
        self,
    ) -> None:
        dead = crashed(self.A, 0, 900)
        assert self.refused(*dead, self.signed(0, "abcdee")) == NEEDLESS
        assert self.refused(*dead, self.signed(0, "aaabbb")) == NEEDLESS
        assert not self.refused(*dead, self.signed(0, "abcddd"))
        assert not self.refused(*dead, self.signed(0, "abcd"), self.signed(50, "abcdef"))

    def test_one_of_three_replicas_is_waited_for_though_an_old_ledger_would_have_had_five(self) -> None:
        """Fuzz seed 34036499. A third host cuts the ledgers from five replicas to three."""

        def grown(hosts: str, *mirrors: NodeId) -> Broken:
            second = self.signed(1, hosts)
            second.fields["mirrors_of"] = {name_of(INDUCT): list(map(name_of, mirrors))}
            return self.refused(*crashed(self.C, 0, 900), self.signed(0, "aaabb"), second)

        assert not grown("aaabbc", self.C, self.E)
        assert grown("aaabbc", self.D, self.E) == NEEDLESS
        assert grown("aaabbb", self.A, self.B, self.C, self.D, self.E) == NEEDLESS

    def test_it_waits_for_that_station_until_its_retirement_is_granted(self) -> None:
        asked = *crashed(self.A, 0, 900), self.signed(0, "abcddd"), Retire(self.A, t=20)
        assert not self.refused(*asked)
        assert self.refused(*asked, Retired(self.A, t=22)) == NEEDLESS

    def test_it_does_not_wait_for_stations_that_no_plan_has_yet(self) -> None:
        unborn = *crashed(self.D, 0, 900), *crashed(self.E, 0, 900), self.moved(1, self.A, self.B, self.C)
        assert self.refused(*unborn, self.signed(0, "abcd")) == NEEDLESS

    def test_a_ledger_that_has_moved_far_may_not_wait_for_one_dead_station(self) -> None:
        self.SETUP = replace(self.SETUP, rows=["EEEEEEEEES"])
        scattered = self.moved(20, self.A, self.E, self.E + 1, self.E + 2)
        assert self.refused(scattered, *crashed(self.A, 50, 900), *crashed(INDUCT, 60, 61)) == NEEDLESS

    def test_staying_on_too_few_stations_buys_no_excuse(self) -> None:
        assert self.refused(self.moved(5, self.A), *crashed(self.A, 50, 900)) == NEEDLESS


class TestShippedPatience:
    """The parcel is picked up at 5 s, and the slowest robot would have it there within 13 s."""

    SETUP = replace(FOUR_STATIONS, scenario={"fleet": {"speed_m_s": [0.4, 2]}})

    def carried(self, *events: Event) -> Broken:
        return Story(end=1000, shipped=True).picked_up().add(self.SETUP, *events).broken()

    def test_is_what_a_history_that_states_none_is_held_to(self) -> None:
        start, config = Start(0, 0, 0, 0, 0), InductConfig(hosts={})
        assert (start.give_up_s, start.grace_s) == (config.give_up_s, config.grace_s)

    def test_an_eject_station_is_gone_after_270_s(self) -> None:
        assert self.carried(*paused(EJECT, 10, 900), given_up("unconfirmed", 260)) == UNCONFIRMED
        assert not self.carried(*paused(EJECT, 10, 900), given_up("unconfirmed", 280))

    def test_a_carrier_is_lost_only_if_it_could_not_arrive_in_that_time(self) -> None:
        assert self.carried(*paused(0, 10, 900), given_up("carrier_lost", 260)) == HASTY
        assert self.carried(*paused(0, 10, 200), given_up("carrier_lost", 280)) == HASTY
        assert not self.carried(*paused(0, 10, 900), given_up("carrier_lost", 280))


def test_no_robot_needs_an_hour_without_a_pickup_at_that_belt() -> None:
    def story(read_at: float) -> Story:
        return Story(end=9000).saved().add(given_up("no_robot", read_at))

    assert not story(3700).broken()
    assert story(3500).broken() == FETCHABLE
    other = Submit("b", INDUCT, EJECT, t=200), Handover("b", 0, "token", t=300)
    assert story(3700).add(*other).broken() >= FETCHABLE
    assert (1, "untrue") in Story(end=9000).picked_up().add(given_up("no_robot", 3700)).broken()


def unfetched(read_s: float, *events: Event, setup: Setup = FOUR_REPLICAS) -> Broken:
    return Story(end=20_000).saved().add(setup, given_up("no_robot", read_s), *events).broken()


def fleet_down(start: float) -> list[Event]:
    return [Down(robot, "crash", t=start) for robot in range(FOUR_REPLICAS.robots)]


@pytest.mark.parametrize(
    "events",
    [[*apart(INDUCT, MIRRORS[0], 10, 3010), *apart(INDUCT, MIRRORS[1], 10, 3010)], paused(INDUCT, 10, 3010)],
)
def test_time_in_which_the_ledger_cannot_commit_is_no_part_of_that_hour(events: list[Event]) -> None:
    assert unfetched(6500, *fleet_down(0.5), *events) == FETCHABLE
    assert not unfetched(6620, *fleet_down(0.5), *events)


@pytest.mark.parametrize(("stop_s", "due_s"), [(1000, 4600), (3000, 5400)])
def test_nor_is_an_emergency_stop_up_to_its_own_limit(stop_s: int, due_s: int) -> None:
    stop = Freeze(True, t=10), Freeze(False, t=10 + stop_s), *fleet_down(11 + stop_s)
    assert unfetched(due_s - 50, *stop) == FETCHABLE
    assert not unfetched(due_s + 20, *stop)


def test_a_stop_that_no_robot_outlasts_takes_no_time_from_a_parcel() -> None:
    stop = Freeze(True, t=10), Freeze(False, t=1010), *fleet_down(900)
    assert not unfetched(3620, *stop)
    assert unfetched(3500, *stop) == unfetched(3620, *stop, Up(0, t=3615)) == FETCHABLE


def test_no_robot_is_untrue_while_a_sound_robot_is_idle() -> None:
    assert unfetched(3700, *fleet_down(0.5)[1:]) == FETCHABLE
    assert not unfetched(3700, *fleet_down(0.5))


@pytest.mark.parametrize(("submitted_s", "starved"), [(1700, False), (1900, True)])
def test_or_while_robots_fetch_parcels_that_came_over_half_an_hour_later(
    submitted_s: int, starved: bool
) -> None:
    other = Submit("b", MIRRORS[0], EJECT, t=submitted_s), Handover("b", 0, "token", t=3000)
    assert (unfetched(3700, *fleet_down(0.5)[1:], *other) >= FETCHABLE) == starved


def test_a_ledger_that_has_yet_to_grow_is_excused_only_while_it_cannot_move() -> None:
    """Bug 439. The site has grown from one station to four."""

    def signed(t: float, *stations: NodeId) -> Note:
        hosts = {name: name for name in map(name_of, stations)}
        return Note(INDUCT, "plan_signed", {"hosts": hosts, "ejects": [name_of(EJECT)]}, t=t)

    def held(t: float, *replicas: NodeId) -> Note:
        fields = {"induct": name_of(INDUCT), "groups": [list(map(name_of, replicas))]}
        return Note(INDUCT, "replicas", fields, t=t)

    def grown(*more: Event) -> Broken:
        plans = Note(INDUCT, "replanned", {}, t=0), signed(0, INDUCT), signed(40, INDUCT, *MIRRORS)
        ejects = Note(INDUCT, "plan_held", {"ejects": [name_of(EJECT)]}, t=0)
        return refused(*plans, ejects, held(1, INDUCT), held(41, INDUCT), *more)

    moved, lost = held(45, INDUCT, *MIRRORS), crashed(INDUCT, 60, 61, "old")
    assert not grown(*crashed(EJECT, 30, 900)) and not grown(*lost)
    assert not grown(*(event for mirror in MIRRORS for event in crashed(mirror, 50, 900)))
    assert grown() == grown(*crashed(EJECT, 30, 90)) == grown(*crashed(MIRRORS[0], 50, 900)) == NEEDLESS
    assert grown(moved, *crashed(EJECT, 50, 900)) == grown(moved, *lost) == NEEDLESS


def test_one_lost_disk_in_the_joint_generation_of_a_growth_excuses_nothing() -> None:
    def signed(t: float, *stations: NodeId) -> Note:
        hosts = {name: name for name in map(name_of, stations)}
        return Note(INDUCT, "plan_signed", {"hosts": hosts, "ejects": [name_of(EJECT)]}, t=t)

    def held(t: float, *groups: tuple[NodeId, ...]) -> Note:
        fields = {"induct": name_of(INDUCT), "groups": [list(map(name_of, group)) for group in groups]}
        return Note(INDUCT, "replicas", fields, t=t)

    def grown(*more: Event) -> Broken:
        first, all_four = (INDUCT,), (INDUCT, *MIRRORS)
        plans = Note(INDUCT, "replanned", {}, t=0), signed(0, *first), signed(40, *all_four)
        ejects = Note(INDUCT, "plan_held", {"ejects": [name_of(EJECT)]}, t=0)
        return refused(*plans, ejects, held(1, first), held(41, all_four, first), held(70, all_four), *more)

    assert grown(*crashed(MIRRORS[0], 50, 51, "empty")) == NEEDLESS
    assert grown(*crashed(MIRRORS[0], 50, 51, "old")) == NEEDLESS
    assert grown(*crashed(INDUCT, 50, 51, "empty")) == NEEDLESS


def grown_at_the_start(ejects: list[NodeId], *more: Event) -> Broken:
    """The first plan had one station and `EJECT`. The ledger stays on that station."""

    def signed(t: float, stations: list[NodeId], named: list[NodeId]) -> list[Note]:
        hosts, names = {name: name for name in map(name_of, stations)}, list(map(name_of, named))
        held = Note(INDUCT, "plan_held", {"ejects": names}, t=t)
        formed = Note(INDUCT, "replicas", {"induct": name_of(INDUCT), "groups": [[name_of(INDUCT)]]}, t=t + 1)
        return [Note(INDUCT, "plan_signed", {"hosts": hosts, "ejects": names}, t=t), held, formed]

    plans = *signed(0, [INDUCT], [EJECT]), *signed(5, [INDUCT, *MIRRORS], ejects)
    setup = replace(FOUR_REPLICAS, rows=["EEEEESSS"])
    return refused(Note(INDUCT, "replanned", {}, t=0), *plans, *more, setup=setup)


def test_eject_stations_that_came_with_the_growth_do_not_hold_a_ledger_back() -> None:
    ejects = [EJECT, EJECT + 1, EJECT + 2]
    assert not grown_at_the_start(ejects, *crashed(EJECT, 3, 900))
    assert grown_at_the_start(ejects, *crashed(EJECT + 1, 3, 900), *crashed(EJECT + 2, 3, 900)) == NEEDLESS


def test_an_only_disk_is_excused_only_if_it_may_lack_a_generation() -> None:
    assert not grown_at_the_start([EJECT], *crashed(INDUCT, 60, 61, "old"))
    assert not grown_at_the_start([EJECT], *crashed(INDUCT, 80, 81, "empty"))
    assert not grown_at_the_start([EJECT], *crashed(INDUCT, 50, 51), *crashed(INDUCT, 80, 81, "old"))
    assert grown_at_the_start([EJECT], *crashed(INDUCT, 80, 81, "old")) == NEEDLESS


def test_a_new_station_is_excused_only_while_a_silent_one_may_alone_know_of_something() -> None:
    """Bugs 467 and 469. Each plan has a letter for each station's host, or a space if it lacks that one."""

    def founding(silent: int, *plans: str, founded: tuple[int, ...] = ()) -> Broken:
        events: list[Event] = [Note(INDUCT, "replanned", {}, t=0)]
        for t, letters in enumerate(plans):
            hosts = {name_of(INDUCT + number): host for number, host in enumerate(letters) if host != " "}
            events.append(Note(INDUCT, "plan_signed", {"hosts": hosts}, t=t))
        for name in (name_of(INDUCT + number) for number in founded):
            events.append(Note(INDUCT, "replicas", {"induct": name, "groups": [[name]]}, t=5))
        return refused(*events, *crashed(INDUCT + silent, 0, 900))

    assert not founding(5, "     f", "abcdef") and not founding(5, "   def", "abcdef")
    assert founding(5, "  cdef", "abcdef") == founding(4, "     f", "abcdef", founded=(5, 1, 2)) == NEEDLESS
    assert founding(5, "     f", "abcdef", founded=(1, 2, 3)) == NEEDLESS
    assert not founding(5, "abcabc", "abcdef")
    assert not founding(5, "aaaaa", "aaaaabc", "aaaaabcde")  # bug 524
    assert founding(5, "aaaaa", "aaaaabcde") == NEEDLESS
    assert founding(5, "aabcde", "aabcdef") == NEEDLESS and not founding(5, "aabcde", "abcdef")  # bug 544
    assert founding(5, "aaaaaa", "abcdef") == founding(5, "abcdeg", "abcdef") == NEEDLESS
