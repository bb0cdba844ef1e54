"""Says whether anything grew or slowed in a long run: belt wait and memory, ten minutes at a time.

skerry run scenarios/other/soak.toml --out runs/soak && python benchmarks/soak.py runs/soak
"""

import sys
from pathlib import Path
from statistics import fmean

from skerry.history import events, read_history
from skerry.judge.figures import Spread
from skerry.report.record import load_record

STRETCH_S = 600


def main(run: Path) -> None:
    record, usage = load_record(run), read_history(run).of(events.Usage)
    first_s, last_s = int(record.start.warmup_s), int(record.start.duration_s) - STRETCH_S
    for from_s in [*range(first_s, last_s, STRETCH_S), last_s]:
        fares = [fare for fare in record.fares if from_s <= fare.t < from_s + STRETCH_S]
        wait, bound = Spread.of(f.belt_wait_s for f in fares), Spread.of(f.dock_bound_s for f in fares)
        used = [use for use in usage if from_s <= use.t < from_s + STRETCH_S and use.pss_mb]
        memory = [
            f"{kind} {fmean(use.pss_mb / use.processes for use in used if use.kind == kind):.1f} MB"
            for kind in ("robot", "induct", "eject")
        ]
        print(
            f"from {from_s:4} s: belt wait p99 {wait.p99:.1f} s (bound {bound.p99:.1f});", ", ".join(memory)
        )


if __name__ == "__main__":
    main(Path(sys.argv[1]))
