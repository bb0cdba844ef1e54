"""Many seeds on many cores, with totals that show which rare paths they reached.

Some cases have more work than their robots can do in the time. So a seed that fails only by leaving tasks
open is replayed with the central dispatcher, and is counted apart if that leaves tasks open too. Any seed
that is still open at its usual end is also *run on*, for two hours more, and fails if its tasks never end.
"""

import signal
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from multiprocessing import Pool

from msgspec.structs import replace

from skerry_testbed.baselines.central import STRATEGY as CENTRAL
from skerry_testbed.baselines.central import any_strategy
from skerry_testbed.fuzz.trial import Trial, run_trial


@dataclass
class CampaignTotals:
    trials: int = 0
    combined: int = 0
    failed: list[int] = field(default_factory=list)
    beyond_central: list[int] = field(default_factory=list)  # these are not among the failed
    overran: list[int] = field(default_factory=list)  # still open at their usual end
    endless: list[int] = field(default_factory=list)  # of those, still open when they had been run on
    broken: bool = False  # a seed failed by more than a node's exception, which leaves it unjudged
    virtual_s: float = 0.0
    cpu_s: float = 0.0
    reached: Counter[str] = field(default_factory=Counter)
    reached_by: Counter[str] = field(default_factory=Counter)  # in how many seeds
    judged: Counter[str] = field(default_factory=Counter)

    def add(self, trial: Trial) -> None:
        self.trials += 1
        self.combined += trial.combined
        self.virtual_s += trial.virtual_s
        self.cpu_s += trial.cpu_s
        self.reached.update(trial.reached)
        self.reached_by.update(trial.reached.keys())
        self.judged.update(trial.judged)
        clauses = {failure.clause for failure in (*trial.failures, *trial.later_failures)}
        self.broken |= bool(clauses - {"exception"})
        self.overran += [trial.seed] * trial.overran
        self.endless += [trial.seed] * ("never ends" in clauses)
        if trial.beyond_central:
            self.beyond_central.append(trial.seed)
        elif clauses:
            self.failed.append(trial.seed)

    def lines(self) -> Iterator[str]:
        yield f"{'times':>12} {'seeds':>7}  path reached"
        for path in sorted(self.reached):
            yield f"{self.reached[path]:>12,} {self.reached_by[path]:>7,}  {path}"
        yield f"\n{'judged':>20}  promise"
        for what, count in self.judged.items():
            yield f"{count:>20,}  {what}"
        passed = self.trials - len(self.failed) - len(self.beyond_central)
        yield (
            f"\n{passed:,} of {self.trials:,} seeds passed:"
            f" {self.virtual_s / 3600:.1f} virtual hours, {self.cpu_s / self.trials:.2f} s of CPU a seed"
        )
        yield f"{self.combined:,} combined transfers, signed plans, a change of the site and a one-way floor"
        if self.beyond_central:
            yield (
                f"{len(self.failed):,} failed, and {len(self.beyond_central):,} more left tasks open"
                " where central does too"
            )
        if self.overran:
            yield f"{len(self.overran):,} were open at their usual end, and {len(self.endless):,} never ended"


def campaign(
    seeds: Sequence[int], strategy: str, jobs: int, site_changes: bool = False, late_copies: bool = False
) -> Iterator[Trial]:
    """Trials in the order in which they end."""
    # Ctrl-C is the parent's to handle: it ends the pool.
    with Pool(min(jobs, len(seeds)), signal.signal, (signal.SIGINT, signal.SIG_IGN)) as pool:
        yield from pool.imap_unordered(partial(_run, strategy, site_changes, late_copies), seeds)


def _run(strategy: str, site_changes: bool, late_copies: bool, seed: int) -> Trial:
    try:
        trial = run_trial(seed, any_strategy(strategy), site_changes=site_changes, late_copies=late_copies)
        return followed_up(trial, strategy, site_changes, late_copies)
    except Exception as error:
        error.add_note(f"in fuzz seed {seed}")
        raise


def followed_up(trial: Trial, strategy: str, site_changes: bool, late_copies: bool) -> Trial:
    """If it has left tasks open, this finds out whether they ever end, and whether `central` does better."""
    seed = trial.seed
    if trial.overran and not trial.ran_on:
        longer = run_trial(seed, any_strategy(strategy), None, site_changes, late_copies, run_on=True)
        if longer.failures:
            return replace(trial, later_failures=longer.failures)
    if strategy == CENTRAL.name or {failure.clause for failure in trial.failures} != {"no outcome"}:
        return trial
    central = run_trial(seed, CENTRAL, site_changes=site_changes, late_copies=late_copies)
    raised = any(failure.clause == "exception" for failure in central.failures)
    return replace(trial, beyond_central=not (central.settled or raised))
