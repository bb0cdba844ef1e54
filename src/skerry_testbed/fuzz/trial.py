"""One seed, run and judged. It fails if a promise is broken, a node raises, or the site never recovers."""

import time
import traceback
from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from msgspec import Struct

from skerry.floors.grid import ARROWS
from skerry.model.node_names import name_of, prefix_of
from skerry.model.strategy import Strategy
from skerry.model.tasks import StatusCode
from skerry_testbed.baselines.central import STRATEGY as CENTRAL
from skerry_testbed.checker import Evidence, Violation, judge
from skerry_testbed.fuzz.answer_witness import AnswerWitness
from skerry_testbed.fuzz.backup_operator import BackupOperator, restores_backups, with_time_to_rebuild
from skerry_testbed.fuzz.barcode_reuse import BarcodeReuse
from skerry_testbed.fuzz.belt_cases import BELT_SEEDS, LOST_ORDER_SEEDS, BeltNemesis, LostOrderNemesis
from skerry_testbed.fuzz.bundle_cases import BUNDLE_SEEDS, LEAST_SENSOR_SHARE, lender_of, with_positions
from skerry_testbed.fuzz.counting_chutes import COUNTING_SEEDS, BrokenDropNemesis
from skerry_testbed.fuzz.deck_cases import DECK_SEEDS, DeckNemesis, owed
from skerry_testbed.fuzz.disk_loss_limit import DiskLossLimit
from skerry_testbed.fuzz.distant_cases import DISTANT_SEEDS, ArrivalNemesis
from skerry_testbed.fuzz.drain_operator import DrainOperator
from skerry_testbed.fuzz.evacuation_operator import EVACUATION_SEEDS, EvacuationOperator
from skerry_testbed.fuzz.full_ledgers import FullLedgers
from skerry_testbed.fuzz.harsh_cases import draw_any_case
from skerry_testbed.fuzz.late_copies import LateCopies
from skerry_testbed.fuzz.nemesis import Nemesis, plan_wire_split
from skerry_testbed.fuzz.plan_command_operator import CommandOperator, uses_commands
from skerry_testbed.fuzz.plan_confirmer import PlanConfirmer
from skerry_testbed.fuzz.random_scenario import Case
from skerry_testbed.fuzz.recovery import Recovery
from skerry_testbed.fuzz.rerouter import Rerouter
from skerry_testbed.fuzz.scanner_cases import is_replanned_with_scanners, may_stand_for_long
from skerry_testbed.fuzz.site_operator import SiteOperator, changes_the_site
from skerry_testbed.fuzz.solid_cases import REPLANNED_SOLID_SEEDS
from skerry_testbed.fuzz.stand_cases import SLIP_SEEDS, SlipNemesis, StandNemesis, is_a_false_answer
from skerry_testbed.fuzz.stream_witness import StreamWitness
from skerry_testbed.fuzz.task_operator import TaskOperator
from skerry_testbed.fuzz.transfer_nemesis import TransferNemesis
from skerry_testbed.fuzz.upkeep_cases import UPKEEP_SEEDS, UpkeepNemesis
from skerry_testbed.fuzz.write_off_operator import is_write_off
from skerry_testbed.fuzz.write_off_trial import WriteOffTrial
from skerry_testbed.history import FileWriter, History, MemoryWriter, events, read_history
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.node_process import NodeFailed

_NEMESES: dict[range, type[Nemesis]] = {
    LOST_ORDER_SEEDS: LostOrderNemesis,  # those lie among the next
    BELT_SEEDS: BeltNemesis,
    UPKEEP_SEEDS: UpkeepNemesis,
    DISTANT_SEEDS: ArrivalNemesis,
    COUNTING_SEEDS: BrokenDropNemesis,
    SLIP_SEEDS: SlipNemesis,
    DECK_SEEDS: DeckNemesis,
}

_LINGER_S = 5
"""When the last fault ends, a task whose client was told "unknown" may yet turn out to have been saved."""

RUN_ON_S = 7500.0
"""How long a seed may drain once it is run on: over twice the hour for which a belt waits for a robot."""


class Failure(Struct, frozen=True):
    clause: str  # a violation's, or "exception", "stuck", "never ends" and the like
    story: str


class Trial(Struct, frozen=True):
    seed: int
    failures: list[Failure]
    reached: dict[str, int]  # how often each path was taken
    judged: dict[str, int]  # how much the checker judged, for each promise
    virtual_s: float
    cpu_s: float
    settled: bool  # every saved task got an outcome; a fleet that ran flat passes without that
    beyond_central: bool = False  # it failed only by open tasks, and central leaves tasks open too
    overran: bool = False  # tasks were still open at its usual end
    ran_on: bool = False  # it had `RUN_ON_S` to end them
    combined: bool = False  # parcels were loaded, on a one-way floor, and nodes took a new plan
    later_failures: list[Failure] = []  # of a second run, in which it was run on


def run_trial(
    seed: int,
    strategy: Strategy,
    out: Path | None = None,
    site_changes: bool = False,
    late_copies: bool = False,
    run_on: bool = False,
) -> Trial:
    """With `out`, the history is kept in that folder, and an exception comes with its traceback.

    With `site_changes`, half of the seeds also get an operator who changes the site, and some of the
    others one who rebuilds it and restores backups. The rest are the same. Central gets the same load and
    faults but no such operator, since plans travel by radio, which a dispatcher's fleet doesn't have.
    With `late_copies`, in half of the seeds some requests arrive long after their client gave them up.
    With `run_on`, or in a case that has no deadline, tasks have `RUN_ON_S` to end, and nothing excuses one
    that doesn't. `harsh_cases` says what the seeds from 100,000,000 on add.
    """
    asked, seed = seed, lender_of(seed)
    if is_write_off(seed):
        return _run_write_off(seed, strategy, out)
    started_s = time.process_time()
    case = with_positions(draw_any_case(seed)) if asked in BUNDLE_SEEDS else draw_any_case(seed)
    run_on |= not case.has_deadline
    site_changes &= not (case.cross_examined or case.keeps_its_plan)
    is_replanned = site_changes and (seed in REPLANNED_SOLID_SEEDS or is_replanned_with_scanners(seed, case))
    site_changes &= not case.scenario.traffic
    if restoring := site_changes and restores_backups(case):
        case = with_time_to_rebuild(case)
    of_transfers = StandNemesis if case.scenario.stand else TransferNemesis
    usual_nemesis = of_transfers if case.slow_transfers else Nemesis
    kind_of_nemesis = next((kind for seeds, kind in _NEMESES.items() if seed in seeds), usual_nemesis)
    nemesis = kind_of_nemesis(case.scenario.rng("gremlins"))
    if asked in BUNDLE_SEEDS and isinstance(nemesis, TransferNemesis):
        nemesis.least_sensor_share = LEAST_SENSOR_SHARE
    writer = partial(FileWriter, out, "sim") if out else MemoryWriter
    simulation = Simulation(case.fleet_setup(), strategy, writer, case.config, nemesis)
    bound = DiskLossLimit(simulation, case)
    nemesis.attach(simulation, bound)
    operator = TaskOperator(simulation, case)
    reuse = BarcodeReuse(simulation, nemesis.counts)
    bare = case.config.client.bare
    late = LateCopies(simulation, operator, reuse, nemesis.counts, bare) if late_copies else None
    nemesis.late_copies, nemesis.ages_s = late, case.ages_s
    if case.cross_examined:
        nemesis.witness = witness = AnswerWitness(simulation, case, nemesis.counts)
    if seed in EVACUATION_SEEDS:
        nemesis.evacuations = EvacuationOperator(simulation, case, witness, nemesis.counts)
        for induct in simulation.fleet_setup.inducts:
            StreamWitness(simulation, induct, witness, case.scenario.rng(f"stream/{induct}"), nemesis.counts)
    elif case.cross_examined and not (case.sorts and seed % 4):  # it makes a trial last minutes
        nemesis.drains = DrainOperator(simulation, case, nemesis.counts, late_copies)
    site_operator = None
    if is_replanned and strategy is not CENTRAL:
        site_operator = SiteOperator(simulation, case, bound)
    elif not (restoring or (site_changes and changes_the_site(case))):
        plan_wire_split(simulation, case, nemesis.counts)
    elif strategy is not CENTRAL:
        kind = BackupOperator if restoring else CommandOperator if uses_commands(case) else SiteOperator
        site_operator = kind(simulation, case, bound)
    rerouter = None
    if case.sorts:
        rerouter = Rerouter(simulation, case, nemesis, may_split=not site_operator)
        nemesis.belt_delay_ms = case.scenario.rng("belts").choice((0, 300, 3000))

    confirmer = PlanConfirmer(
        simulation, lambda: site_operator.plans[-1].version if site_operator else 1, nemesis.counts
    )
    full = FullLedgers(simulation)
    usual_end_s = case.scenario.duration_s + case.scenario.drain_s
    open_at_s = 0.0  # when the client last lacked an outcome, before its last reading

    def watch(second: int) -> None:
        nonlocal open_at_s
        if not simulation.client.settled:
            open_at_s = second
        bound.watch()
        operator.watch()
        if nemesis.drains:
            nemesis.drains.watch()
        if site_operator:
            site_operator.watch(second)
        confirmer.watch()
        if "rows_max" in case.config.induct:
            full.watch()

    reached, judged, combined = nemesis.counts, {}, False
    try:
        drained = simulation.run(drain_s=RUN_ON_S if run_on else None, each_second=watch, linger_s=_LINGER_S)
    except NodeFailed as error:
        failures = [_exception(error, out)]
    else:
        kept = simulation.writer
        history = kept.history() if isinstance(kept, MemoryWriter) else read_history(out or Path())
        judgement = judge(evidence := Evidence(history))
        violations = judgement.violations
        if site_operator:
            violations = list(_through_changes(judgement.violations, history, site_operator))
            reached += site_operator.counts
        violations = [  # a deadlock still shows, as a task that never ends
            one
            for one in violations
            if not (one.clause == "long stand" and may_stand_for_long(case.scenario, history, one.t))
        ]
        if seed in SLIP_SEEDS:
            violations = [one for one in violations if is_a_false_answer(one.clause, str(one))]
        if seed in DECK_SEEDS:
            violations = list(owed(violations, history))
        failures = [Failure(one.clause, str(one)) for one in violations if not full.excuse(one, history)]
        failures += [Failure("needless wait", story) for story in confirmer.needless_waits(evidence)]
        for onlooker in (site_operator, nemesis.witness, nemesis.drains):
            failures += [Failure(*complaint) for complaint in onlooker.complaints] if onlooker else []
        if open_at_s >= case.scenario.duration_s + RUN_ON_S:
            failures.insert(0, Failure("never ends", _why_open(simulation)))
        elif open_at_s >= usual_end_s and not (run_on or case.config.client.polls or failures):
            failures += [Failure("not streamed", "only a read told an outcome")] * simulation.client.settled
        still_open = {violation.task for violation in violations if violation.clause == "no outcome"}
        aboard = simulation.physics.parcels.aboard
        failures += [
            Failure("stuck", f"{name_of(robot)} runs, but never got rid of its parcel")
            for robot in simulation.physics.carriers()
            if not drained and still_open.isdisjoint(one.task for one in aboard(robot))  # or it has failed
        ]
        failures += [
            Failure("priority undone", f"{task}: a late copy replaced a priority that was acknowledged since")
            for task in (late.undone if late else ())
        ]
        reached += history.counters + Counter(_seen_from_outside(history))
        combined = _is_combined(case, history, reached)
        if combined and case.slow_transfers:
            reached["combined: a one-way floor, a change of the site, and faults within transfers"] += 1
        judged = {
            f"{finding.promise} {finding.title}: {what}": count
            for finding in judgement.findings
            for what, count in finding.judged.items()
        }
    virtual_s, settled = simulation.timeline.now, simulation.client.settled
    overran = open_at_s >= usual_end_s
    if settled and not failures:
        nemesis.loses_parcels = False
        if rerouter:
            rerouter.stop()
        simulation.physics.picks.mishap = lambda: None
        if site_operator:
            site_operator.reopen_the_last_chute()
        try:
            failures = [Failure(*found) for found in Recovery(simulation, history, watch).complaints()]
        except NodeFailed as error:
            failures = [_exception(error, out)]
    cpu_s = time.process_time() - started_s
    measured = asked, failures, dict(reached), judged, virtual_s, cpu_s, settled
    return Trial(*measured, overran=overran, ran_on=run_on, combined=combined)


def _is_combined(case: Case, history: History, reached: Counter[str]) -> bool:
    """By what happened, and not by what was drawn."""
    has_changed = any(path.startswith(("adopted a plan", "restarted for a new plan")) for path in reached)
    is_one_way = not set(ARROWS).isdisjoint("".join(case.floor.rows()))
    return has_changed and is_one_way and bool(history.of(events.Handover))


def _run_write_off(seed: int, strategy: Strategy, out: Path | None) -> Trial:
    started_s = time.process_time()
    trial = WriteOffTrial(seed, strategy, partial(FileWriter, out, "sim") if out else MemoryWriter)
    try:
        failures = [Failure(*complaint) for complaint in trial.run(out)]
    except NodeFailed as error:
        failures = [_exception(error, out)]
    virtual_s, cpu_s = trial.simulation.timeline.now, time.process_time() - started_s
    return Trial(seed, failures, dict(trial.counts), {}, virtual_s, cpu_s, settled=True)


def _exception(error: NodeFailed, out: Path | None) -> Failure:
    trace = "\n" + "".join(traceback.format_exception(error.__cause__)) if out else ""
    return Failure("exception", f"{error}{trace}")


def _why_open(simulation: Simulation) -> str:
    if simulation.client.settled:
        return "an outcome was told only at the last reading"
    physics = simulation.physics
    running = sum(map(physics.active_faults.running, simulation.fleet_setup.robots))
    on_belts = sum(map(len, physics.parcels.belts.values()))
    return (
        f"tasks are open after {RUN_ON_S:g} s, with {on_belts} parcels on belts and {running} robots running"
    )


def _through_changes(
    violations: list[Violation], history: History, operator: SiteOperator
) -> Iterator[Violation]:
    """The checker knows no plans, so it objects to every 422. That is the answer for a task that some plan
    can't serve, provided that the parcel was then never picked up."""
    submits = {submit.task: submit for submit in history.of(events.Submit)}
    invalid = {refuse.task for refuse in history.of(events.Refuse) if refuse.status == StatusCode.INVALID}
    rightly = {task for task in invalid if operator.might_refuse(submits[task])}
    rightly -= {handover.task for handover in history.of(events.Handover)}
    return (found for found in violations if not (found.clause == "other answer" and found.task in rightly))


def _seen_from_outside(history: History) -> Iterator[str]:
    outcomes: dict[str, str] = {}
    for event in history.events:
        match event:
            case events.Down():
                disk = f", disk {event.disk}" if event.kind == "crash" else ""
                yield f"down: {prefix_of(event.node)} {event.kind}{disk}"
            case events.Fault() if event.kind not in ("crash", "pause"):
                yield f"fault: {event.kind}"
            case events.Refuse():
                yield f"refused: {event.status}"
            case events.Flat():
                yield "world: flat battery"
            case events.Handover() if event.position:
                yield "bundle: a further parcel was loaded"
            case events.Mispick():
                yield "stand: a pick got nothing"
            case events.HeadNamed():
                yield "stand: a person named its head"
            case events.Redirected():
                yield f"redirect: {event.status}"
            case events.Drop(at=None):
                yield "world: reject lane"
            case events.Retire(accept_loss=True):
                yield "operator: retire, accepting the loss"
            case events.Retire() | events.Cancel() | events.Drain(on=True):
                yield f"operator: {event.__struct_config__.tag}"
            case events.OutcomeRead():
                said = event.words
                if (earlier := outcomes.get(event.task)) != said:
                    yield f"outcome: {said}" + (f" after {earlier}" if earlier else "")
                outcomes[event.task] = said
