"""Holds records against the promises of PROMISES.md, and prints the table. It sees only the records."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

from audit.site.checks import (
    answers,
    archives,
    auction,
    belts,
    bundles,
    bystanders,
    chutes,
    cutoffs,
    derived,
    evacuations,
    fleet_orders,
    operations,
    routes,
    stands,
    stations,
    syncs,
    tasks,
    traffic,
    write_offs,
)
from audit.site.checks.evidence import (
    IDS,
    Judge,
)
from audit.site.record import Event, load


def judged_record(events: list[Event]) -> Judge:
    judge = Judge(events)
    if not judge.of["site"]:
        return judge
    for task in judge.tasks.values():
        tasks.check_saved(judge, task)
        tasks.check_tombstones(judge, task)
        tasks.check_scans(judge, task)
        tasks.check_submissions(judge, task)
        if task.sightings:
            tasks.check_outcome(judge, task)
            tasks.check_final_fields(judge, task)
            tasks.check_changes(judge, task)
            tasks.check_progress(judge, task)
            tasks.check_reasons(judge, task)
        if task.sightings and task.made("submit"):
            routes.check_route(judge, task)
            routes.check_too_late(judge, task)
            belts.check_requirements(judge, task)
    for check in (
        tasks.check_permits,
        tasks.check_decks,
        tasks.check_tokens,
        answers.check_surveys,
        answers.check_awaited,
        answers.check_unserved,
        answers.check_newest,
        answers.check_belts,
        answers.check_late_copies,
        answers.check_denials,
        answers.check_bare_writes,
        answers.check_put_off,
        answers.check_answers,
        answers.check_availability,
        answers.check_ends,
        answers.check_all_clear,
        write_offs.check_previews,
        write_offs.check_seals,
        write_offs.check_returns,
        write_offs.check_exports,
        operations.check_lost_pairs,
        operations.check_drains,
        operations.check_barred,
        operations.check_commands,
        operations.check_refused_retirements,
        operations.check_nodes,
        chutes.check_chutes,
        belts.check_order,
        cutoffs.check_order,
        cutoffs.check_warnings,
        bystanders.check_bystanders,
        syncs.check_acknowledgements,
        syncs.check_answers_go_on,
        evacuations.check_lists,
        evacuations.check_repeats,
        stations.check_followers,
        stations.check_event_ids,
        stations.check_batches,
        stations.check_batches_turned_away,
        stations.check_outcomes_go_on,
        stations.check_others_go_on,
        stations.check_relays,
        stands.check_stops,
        bundles.check_loads,
        fleet_orders.check_saved,
        fleet_orders.check_standstills,
        fleet_orders.check_nothing_is_given_up,
        fleet_orders.check_reach,
        fleet_orders.check_dispatches,
        fleet_orders.check_traffic_control,
        traffic.check_contacts,
        traffic.check_stands,
        archives.check_archives,
        archives.check_traces,
        archives.check_reports,
        archives.check_nobody_waits,
        auction.check_views,
        auction.check_standstills,
        answers.check_episodes,
        derived.check_derived,
    ):
        check(judge)
    return judge


def report(paths: Sequence[Path], show: int = 2, only: Sequence[str] | None = None) -> int:
    judged: Counter[str] = Counter()
    failed: Counter[str] = Counter()
    starved: Counter[str] = Counter()
    totals: Counter[str] = Counter()
    lines: defaultdict[str, list[str]] = defaultdict(list)
    unfinished = []
    for path in paths:
        verdict = judged_record(load(path))
        label = f"{verdict.story['name']}, seed {verdict.story['seed']}"
        judged += verdict.judged
        if not verdict.complete:
            unfinished.append(
                f"{label}: {[one['why'] for one in verdict.of['audit_failed']] or 'it did not end'}"
            )
        totals.update(
            requests=len(verdict.of["http"]),
            kills=len(verdict.of["kill"]),
            pauses=len(verdict.of["pause"]),
            cuts=len(verdict.of["cut"]) + len(verdict.of["island"]),
            lost_disks=len(verdict.lost_disks()),
            changes=sum("change" in one for one in verdict.of["command"]),
            stalls=len(verdict.of["stall"]),
            starved_seconds=len(verdict.of["starved"]),
            saved=sum(task.saved for task in verdict.tasks.values()),
        )
        totals["kills"] -= sum(one["t"] > verdict.end for one in verdict.of["kill"])
        here: Counter[str] = Counter()
        for failure in sorted(verdict.failures, key=verdict.may_be_of_starvation):
            is_starved = verdict.may_be_of_starvation(failure)
            starved[failure.promise] += is_starved
            failed[failure.promise] += 1
            here[failure.promise] += 1
            if here[failure.promise] <= show:
                where = f"[{label}{', starved' * is_starved}] {failure.t:.2f} s"
                lines[failure.promise].append(f"{where}, {failure.subject or 'the site'}: {failure.text}")
    print(", ".join(f"{count:,} {what.replace('_', ' ')}" for what, count in totals.items()))
    print(f"{'promise':8}{'judged':>9}{'failed':>8}")
    for promise in only or IDS:
        note = f"  {starved[promise]:,} while starved" * bool(starved[promise]) + "  not judged" * (
            not judged[promise]
        )
        print(f"{promise:8}{judged[promise]:9,}{failed[promise]:8,}{note}")
        for line in lines[promise]:
            print(f"    {line[:420]}")
    for line in unfinished:
        print(f"not set up: {line}")
    if any(failed[promise] > starved[promise] for promise in only or IDS):
        return 1
    return 2 if unfinished else 3 if any(failed[promise] for promise in only or IDS) else 0
