"""For each clause of each promise: a doctored history that breaks it, and its nearest innocent neighbour."""

import pytest

from skerry.model.node_names import NOBODY
from skerry_testbed.checker import judge
from skerry_testbed.history.events import (
    Ack,
    Admit,
    Agreed,
    Cancel,
    Clock,
    Divert,
    Down,
    Drain,
    Drop,
    Fault,
    FaultEnd,
    Freeze,
    Groups,
    Handover,
    Incarnation,
    Mispick,
    Note,
    OutcomeRead,
    Refuse,
    Retire,
    Setup,
    Submit,
    TaskKey,
    Unwitnessed,
    Up,
)
from tests.checker.story import EJECT, INDUCT, RADIOS, ROBOTS, Story


def given_up(reason: str | None = "carrier silent", t: float = 100) -> OutcomeRead:
    return OutcomeRead("a", "undeliverable", reason, t=t)


def carrier_silent() -> Story:
    return Story().picked_up().add(Down(0, "pause", t=10), Up(0, t=140))


def test_a_good_run_keeps_every_promise_and_says_how_much_was_judged() -> None:
    judgement = judge(Story().delivered().history())
    assert judgement.kept
    assert [finding.status for finding in judgement.findings] == [*["kept"] * 4, "not judged", "kept", "kept"]


def test_an_empty_run_shows_that_nothing_was_judged() -> None:
    assert {finding.status for finding in judge(Story().history()).findings} == {"not judged"}


class TestSaved:
    def test_a_saved_task_needs_an_outcome(self) -> None:
        assert Story().delivered().without(OutcomeRead).broken() == {(1, "no outcome")}

    def test_unless_the_run_was_cut_short(self) -> None:
        finding = judge(Story(drained=False).saved().history()).findings[0]
        assert (finding.status, finding.not_judged[:7]) == ("not judged", "1 tasks")

    def test_a_station_may_not_forget_a_saved_task(self) -> None:
        assert Story(drained=False).saved().add(OutcomeRead("a", "missing", t=9)).broken() == {(1, "lost")}
        assert Story().delivered().add(OutcomeRead("a", "missing", t=99)).broken() == {(1, "lost")}
        assert not Story(end=2000).delivered().add(OutcomeRead("a", "missing", t=1900)).broken()

    def test_delivered_needs_an_earlier_drop_at_the_right_eject(self) -> None:
        def undropped() -> Story:
            return Story().delivered().without(Drop)

        assert undropped().broken() == {(1, "untrue")}
        assert undropped().add(Drop("a", 0, EJECT, t=17)).broken() == {(1, "untrue")}
        assert undropped().add(Drop("a", 0, None, t=15)).broken() == {(1, "untrue")}
        assert undropped().add(Drop("a", 0, EJECT + 1, t=15)).broken() == {(1, "untrue"), (8, "wrong chute")}

    def test_a_late_carrier_must_go_to_a_reject_lane(self) -> None:
        assert not carrier_silent().add(given_up(), Drop("a", 0, None, t=150)).broken()
        assert carrier_silent().add(given_up(), Drop("a", 0, EJECT, t=150)).broken() == {(1, "untrue")}

    def test_undeliverable_needs_a_reason(self) -> None:
        assert carrier_silent().add(given_up(None)).broken() == {(1, "no reason")}

    @pytest.mark.parametrize("later", ["waiting", "cancelled", "undeliverable"])
    def test_an_outcome_is_final(self, later: str) -> None:
        assert Story().delivered().add(OutcomeRead("a", later, t=99)).broken() == {(1, "not final")}

    def test_unconfirmed_needs_an_eject_that_is_gone_or_lost_its_disk(self) -> None:
        def story(*events: Down | Up) -> set[tuple[int, str]]:
            return Story().picked_up().add(given_up("unconfirmed"), *events).broken()

        assert story() == {(1, "unconfirmed")}
        assert story(Down(EJECT, "crash", t=10), Up(EJECT, t=15)) == {(1, "unconfirmed")}
        assert story(Down(EJECT + 1, "crash", t=10)) == {(1, "unconfirmed")}
        assert story(Down(EJECT, "crash", t=101)) == {(1, "unconfirmed")}
        assert not story(Down(EJECT, "crash", t=10))
        assert not story(Down(EJECT, "crash", "empty", t=10), Up(EJECT, t=15))

    def test_a_replaced_disk_is_lost_only_when_the_old_machine_stops(self) -> None:
        """Fuzz seed 34034459. The replacement comes before the pickup, which is at 5 s."""

        def story(old: int, start: float, end: float) -> set[tuple[int, str]]:
            ran = (Note(old, "old_copy", {"running": on}, t=t) for on, t in ((True, start), (False, end)))
            replaced = Down(EJECT, "crash", "empty", t=1), Up(EJECT, t=2)
            return Story().picked_up().add(given_up("unconfirmed"), *replaced, *ran).broken()

        assert not story(EJECT, 1, 10)
        assert story(EJECT, 1, 3) == story(EJECT, 110, 120) == story(EJECT + 1, 1, 10) == {(1, "unconfirmed")}

    def test_only_a_receipt_corrects_unconfirmed(self) -> None:
        story = Story().picked_up().add(Down(EJECT, "pause", t=10), given_up("unconfirmed"), Up(EJECT, t=110))
        assert story.add(OutcomeRead("a", "delivered", t=130)).broken() == {(1, "not final")}
        assert not story.add(Drop("a", 0, EJECT, t=120)).broken()

    def test_a_parcel_on_a_belt_is_undeliverable_only_if_it_is_stranded(self) -> None:
        assert Story().saved().add(given_up()).broken() == {(1, "fetchable")}
        assert not Story().saved().add(given_up(), Down(EJECT, "crash", t=10)).broken()
        assert not Story().saved().add(given_up(), Down(INDUCT, "crash", t=10), Retire(INDUCT, t=90)).broken()
        assert not Story().saved().add(given_up(), *(Down(r, "crash", t=10) for r in ROBOTS)).broken()
        excuse_came_later = Divert("a", INDUCT, t=5), Down(EJECT, "crash", t=10)
        assert Story().saved().add(given_up(), *excuse_came_later).broken() == {(1, "fetchable")}

    def test_cancelled_needs_a_request_and_no_pickup(self) -> None:
        cancelled = OutcomeRead("a", "cancelled", t=9)
        assert Story().saved().add(cancelled).broken() == {(1, "unasked cancel")}
        assert not Story().saved().add(Cancel("a", t=2), cancelled).broken()
        assert Story().picked_up().add(Cancel("a", t=2), cancelled).broken() == {(1, "untrue")}


class TestOnePickup:
    def test_a_second_handover_even_to_the_same_robot(self) -> None:
        assert Story().delivered().add(Handover("a", 0, "token-a", t=5.05)).broken() == {(2, "twice")}

    def test_a_pick_may_get_nothing_but_not_another_parcel(self) -> None:
        assert not Story().delivered().add(Mispick("a", 0, got_another=False, t=4)).broken()
        assert Story().delivered().add(Mispick("a", 0, got_another=True, t=4)).broken() == {(2, "mistaken")}

    def test_a_token_serves_once(self) -> None:
        story = Story().delivered().delivered("b").without(Handover)
        assert story.add(Handover("a", 0, "x", t=5), Handover("b", 0, "x", t=5)).broken() == {(2, "token")}

    def test_a_handover_needs_a_token(self) -> None:
        assert Story().delivered().without(Handover).add(Handover("a", 0, "", t=5)).broken() == {(2, "token")}

    def test_a_view_is_not_judged_if_the_moment_of_the_choice_was_lost_with_a_machine(self) -> None:
        def lost(since: float, until: float) -> Story:
            story = Story().saved().add(Agreed("a", 0, INDUCT, t=5), Handover("a", 0, "x", t=8))
            return story.add(Unwitnessed([INDUCT], until, t=since))

        assert (2, "unnamed") not in lost(4, 6).broken()
        assert (2, "unnamed") in lost(7, 9).broken()

    def test_only_to_the_robot_that_the_station_names(self) -> None:
        assert Story().delivered().view(4.9, [INDUCT], 1).broken() == {(2, "unnamed")}
        assert not Story().delivered().view(4.9, ROBOTS, 1).broken()

    def test_naming_handing_over_and_closing_may_share_an_instant(self) -> None:
        story = Story().delivered().view(4.9, [INDUCT], 1)
        assert not story.view(5, [INDUCT], 0).view(5, [INDUCT], NOBODY).broken()

    def test_a_station_may_die_while_its_belt_acts(self) -> None:
        assert not Story().delivered().add(Down(INDUCT, "crash", t=4.999), Up(INDUCT, t=9)).broken()

    def test_a_drop_needs_a_handover(self) -> None:
        assert Story().delivered().add(Drop("a", 1, None, t=20)).broken() == {(2, "no handover")}


def disagreement(start: float, length_s: float) -> Story:
    return Story().view(10, RADIOS, 0).view(start, [1], 1).view(start + length_s, [1], 0)


def restless(story: Story) -> Story:
    """Robot 2 comes and goes, so that no group is unchanged for 2 s."""
    return story.add(*(Groups.of([RADIOS] if t % 2 else [[0, 1, INDUCT], [2]], t=t) for t in range(1, 99)))


class TestAgreement:
    def test_two_seconds_in_an_unchanged_group(self) -> None:
        assert not disagreement(20.3, 2).broken()
        assert disagreement(20.3, 2.001).broken() == {(3, "steady")}

    def test_the_story_says_who_named_whom(self) -> None:
        assert str(judge(disagreement(20, 3).history()).violations[0]) == (
            "promise 3 (steady) at 22.000 s: a: 4 nodes of an unchanged group did not agree from 20.000 to"
            " 23.000 s. At 22.000 s robot-0, robot-2, induct-0 named robot-0; robot-1 named robot-1"
        )

    def test_not_having_heard_is_disagreeing(self) -> None:
        assert Story().view(10, [0, 1, INDUCT], 0).view(13, [2], 0).broken() == {(3, "steady")}

    def test_one_instant_of_agreement_is_enough_but_a_step_inside_an_instant_is_not(self) -> None:
        assert not disagreement(20, 3).view(21.5, [1], 0).view(21.501, [1], 1).broken()
        assert disagreement(20, 3).view(21.5, [1], 0).view(21.5, [1], 1).broken() == {(3, "steady")}

    def test_a_change_in_another_group_is_no_excuse(self) -> None:
        story = disagreement(20, 3).add(Groups.of([[0, 1], [2, INDUCT]], t=15))
        assert story.add(Groups.of([[0, 1], [2], [INDUCT]], t=21.5)).broken() == {(3, "steady")}

    def test_a_crash_empties_a_view_and_a_pause_does_not(self) -> None:
        assert not Story().view(10, RADIOS, 0).add(Down(1, "pause", t=20), Up(1, t=25)).broken()
        story = Story().view(10, RADIOS, 0).add(Down(1, "crash", t=20), Up(1, t=25)).view(28, [1], 0)
        assert story.broken() == {(3, "steady")}

    def test_a_dying_process_s_last_word_does_not_reach_its_next_incarnation(self) -> None:
        story = Story().add(Down(1, "crash", t=20), Incarnation(1, t=25), Up(1, t=25))
        assert not story.view(20.001, [1], 2).broken()

    def test_a_long_frozen_fleet_may_not_flicker(self) -> None:
        frozen = Freeze(True, t=11), Freeze(False, t=50)
        assert not disagreement(22.9, 0.05).add(*frozen).broken()
        assert disagreement(23.1, 0.05).add(*frozen).broken() == {(3, "frozen")}
        assert not disagreement(50, 0.05).add(*frozen).broken()
        assert not disagreement(30, 0.05).add(*frozen, Groups.of([[0, 1, INDUCT]], t=20)).broken()
        assert not disagreement(30, 0.05).add(*frozen).delivered("b", t=20, wait_s=60).broken()

    def test_a_parcel_comes_or_goes_when_its_station_orders_that_if_its_belt_then_obeys(self) -> None:
        frozen = Freeze(True, t=11), Freeze(False, t=50)
        for order, deed in (
            (Note(INDUCT, "parcel_diverted", {"task": "b"}, t=30), Divert("b", INDUCT, t=30.02)),
            (TaskKey(INDUCT, 7, "b", t=30), Admit("b", INDUCT, EJECT, t=30.02)),
        ):
            assert (3, "frozen") not in disagreement(30, 0.05).add(*frozen, order, deed).broken()
            assert (3, "frozen") in disagreement(29.9, 0.05).add(*frozen, order, deed).broken()
            assert (3, "frozen") in disagreement(30, 0.05).add(*frozen, order).broken()
            deed.t = 31.5
            assert (3, "frozen") in disagreement(30, 0.05).add(*frozen, order, deed).broken()

    def test_a_task_key_stands_for_its_latest_task(self) -> None:
        story = disagreement(20, 3).add(TaskKey(INDUCT, 2**63, "b", t=5))
        assert judge(story.history()).violations[0].task == "b"

    def test_a_central_dispatcher_is_not_judged(self) -> None:
        story = disagreement(20, 9).add(Setup("s", 1, "central", "sim", 3, [], radio=False, t=0))
        assert [finding.status for finding in judge(story.history()).findings[2:4]] == ["not judged"] * 2

    def test_lost_records_are_not_judged_but_the_others_are(self) -> None:
        assert not disagreement(20, 9).add(Unwitnessed([1], 20, t=15)).broken()
        assert disagreement(20, 3).add(Unwitnessed([0], 20, t=15)).broken() == {(3, "steady")}

    def test_the_error_between_machines_clocks_is_allowed_for(self) -> None:
        assert not disagreement(20, 2.004).add(Clock(0, 0.005, t=0)).broken()


class TestMerge:
    def test_five_seconds_whoever_else_came_and_went(self) -> None:
        assert not restless(disagreement(20.3, 5)).broken()
        assert restless(disagreement(20.3, 5.001)).broken() == {(4, "merged")}

    def test_two_claimants_after_a_merge(self) -> None:
        def story(settled: float) -> Story:
            story = Story().add(Groups.of([[0, INDUCT], [1, 2]], t=5), Groups.of([RADIOS], t=50))
            return story.view(10, [0, INDUCT], 0).view(10, [1, 2], 1).view(settled, [1, 2], 0)

        assert not story(52).broken()
        assert story(55.1).broken() == {(3, "steady"), (4, "merged")}

    def test_a_moment_apart_starts_the_five_seconds_anew(self) -> None:
        apart = Groups.of([[0, INDUCT], [1], [2]], t=24.9)
        assert not restless(disagreement(20, 9)).add(apart).broken()

    def test_those_who_stay_may_not_hide_behind_a_visitor(self) -> None:
        assert not restless(Story().view(10, [0, 1, INDUCT], 0).view(99, [2], 0)).broken()


class TestLease:
    @staticmethod
    def dead_claim(until: float) -> Story:
        return Story().view(10, RADIOS, 0).add(Down(0, "crash", t=20)).view(until, [1, 2, INDUCT], NOBODY)

    def test_a_dead_robot_is_named_for_twelve_seconds_at_most(self) -> None:
        assert not self.dead_claim(32).broken()
        assert self.dead_claim(32.01).broken() == {(5, "stale")}
        assert judge(self.dead_claim(32).history()).findings[4].judged["claims they left"] == 1

    def test_a_claim_may_not_be_revived(self) -> None:
        assert self.dead_claim(30).view(90, [1], 0).view(90.1, [1], NOBODY).broken() == {(5, "stale")}

    def test_a_robot_that_is_back_may_be_named(self) -> None:
        assert not self.dead_claim(60).add(Up(0, t=31)).view(31.5, [0], 0).view(60, [0], NOBODY).broken()

    @pytest.mark.parametrize(("forgets", "broken"), [(52, set()), (52.1, {(5, "stale")})])
    def test_a_node_that_wakes_has_two_seconds(self, forgets: float, broken: set[tuple[int, str]]) -> None:
        story = Story().view(10, RADIOS, 0).add(Down(0, "crash", t=20), Down(1, "pause", t=21), Up(1, t=50))
        story.add(Groups.of([[1], [2, INDUCT]], t=22)).view(30, [2, INDUCT], NOBODY)
        assert story.view(forgets, [1], NOBODY).broken() == broken

    def test_the_lease_is_ten_seconds_at_most(self) -> None:
        assert Story(lease_s=11).broken() == {(5, "too long")}


class TestOpenRefusal:
    @staticmethod
    def refused(t: float, status: int = 429, retry_after: bool = True) -> Story:
        story = Story(queue=2).delivered("a", t=1).delivered("b", t=2, wait_s=9)
        return story.add(Submit("c", INDUCT, EJECT, t=t), Refuse("c", status, retry_after, t=t + 0.01))

    def test_429_only_from_a_full_station(self) -> None:
        assert not self.refused(3).broken()
        assert self.refused(1.5).broken() == {(6, "not full")}
        assert self.refused(6).broken() == {(6, "not full")}

    def test_refused_tasks_do_not_fill_a_queue_for_each_other(self) -> None:
        story = self.refused(6).add(Submit("d", INDUCT, EJECT, t=6), Refuse("d", 429, t=6.01))
        assert judge(story.history()).findings[5].broken == 2

    def test_429_comes_with_retry_after(self) -> None:
        assert self.refused(3, retry_after=False).broken() == {(6, "no Retry-After")}

    def test_a_refused_task_is_never_picked_up(self) -> None:
        story = self.refused(3).view(8, RADIOS, 1, "c").add(Handover("c", 1, "token-c", t=9))
        assert story.broken() == {(6, "picked up")}

    def test_a_task_that_got_503_may_have_been_saved(self) -> None:
        story = self.refused(3, 503).add(Drain(INDUCT, True, t=0))
        assert not story.view(8, RADIOS, 1, "c").add(Handover("c", 1, "token-c", t=9)).broken()

    def test_503_needs_its_own_station_in_trouble(self) -> None:
        def story(*events: Down | Up | Drain) -> set[tuple[int, str]]:
            return Story().add(Submit("a", INDUCT, EJECT, t=10), Refuse("a", 503, t=40), *events).broken()

        assert story() == {(6, "needless 503")}
        assert story(Down(EJECT, "crash", t=1)) == {(6, "needless 503")}
        assert story(Down(INDUCT + 1, "crash", t=1), Up(INDUCT + 1, t=5)) == {(6, "needless 503")}
        assert story(Drain(INDUCT + 1, True, t=1)) == {(6, "needless 503")}
        assert not story(Drain(INDUCT, True, t=1))
        assert story(Down(INDUCT + 1, "crash", t=1)) == {(6, "needless 503")}

    def test_a_503_is_not_judged_while_the_record_of_its_station_s_machine_is_missing(self) -> None:
        def finding(lost: Unwitnessed):
            story = Story().add(Submit("a", INDUCT, EJECT, t=10), Refuse("a", 503, t=40), lost)
            return judge(story.history()).findings[5]

        missing = finding(Unwitnessed([INDUCT], 200, t=0))
        assert (missing.broken, missing.judged["refusals"]) == (0, 0)
        assert "record is missing" in missing.not_judged
        assert finding(Unwitnessed([INDUCT + 1], 200, t=0)).broken == 1
        assert finding(Unwitnessed([INDUCT], 25, t=0)).broken == 1

    def test_a_full_station_must_refuse(self) -> None:
        assert Story(queue=1).delivered("a").delivered("b", t=2).broken() == {(6, "over queue")}
        assert not Story(queue=1).delivered("a").delivered("b", t=5).broken()

    def test_no_request_goes_unanswered(self) -> None:
        assert Story().delivered().without(Ack).broken() == {(6, "silent")}
        assert self.refused(3, 0).broken() == {(6, "silent")}
        assert self.refused(3, 500).broken() == {(6, "other answer")}

    def test_unless_the_station_could_not_be_reached(self) -> None:
        assert not self.refused(50, 0).add(Down(INDUCT, "pause", t=40), Up(INDUCT, t=90)).broken()
        assert not self.refused(50, 0).add(Fault(1, "wire_cut", [INDUCT], t=40), FaultEnd(1, t=90)).broken()
        assert self.refused(50, 0).add(Fault(1, "wire_cut", [INDUCT], t=30), FaultEnd(1, t=40)).broken()

    def test_a_failing_disk_excuses_a_503_but_not_silence(self) -> None:
        failing = Fault(1, "failing_disk", [INDUCT], t=1), FaultEnd(1, t=90)
        assert not self.refused(50, 503).add(*failing).broken()
        assert self.refused(50, 0).add(*failing).broken() == {(6, "silent")}
