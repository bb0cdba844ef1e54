"""Audits Skerry from outside: real nodes, faults under load, and a record of every request and answer.

    python -m audit.site --seed 1 --seconds 120 --size 6      random faults, and all the stories
    python -m audit.site --story random-faults --seconds 600  only those that are named
    python -m audit.site --judge RECORD.jsonl ...             judges kept records again
    python -m audit.site --falsify RECORD.jsonl ...           shows that each check can fail

Exit status: 0 no promise failed, 1 one did, 2 none did but a story could not be set up, 3 only
deadlines were missed, each while a node was starved. That is no pass: run it again on a quiet machine.
"""

import argparse
import compileall
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import NoReturn

from audit.site import falsify, sorting_lies, verdict  # noqa: F401 (it enters its lies)
from audit.site.deployment import REAL_TIMERS, SHORT_TIMERS
from audit.site.record import Record
from audit.site.stories import STORIES, Stage

SLOW_FIRST = (
    "blind-stands-under-faults",
    "misplaced-parcels-under-faults",
    "trusted-lifts-under-faults",
    "archives-under-faults",
    "evacuations",
    "evacuations-under-faults",
    "mirrors-under-faults",
    "zones-go-off",
    "busy-slow-disks",
    "sorting-under-faults",
    "fifo-under-faults",
    "redirects-in-unloading",
    "chute-blocks-in-unloading",
    "drains-of-absent-chutes",
    "hanging-disks",
    "random-faults",
    "random-faults-and-pruning",
    "random-records",
    "late-datagrams",
    "stations-replaced-in-turn",
    "slow-docks",
    "disks-report-errors",
    "pruning-under-faults",
    "totes-out-of-order",
    "computer-loses-its-disks",
    "two-disks-of-three",
    "chute-restarts-with-no-permit",
    "power-cut-with-no-permit",
    "loadings-called-off",
    "times-in-doubt",
    "clocks-jump",
    "refusals-in-outages",
    "belt-forgets",
    "no-descriptors",
    "slow-disks",
    "kills-in-changes",
    "no-robot-ever-comes",
    "old-deck-after-reject",
    "retired-with-its-mirror",
    "kills-in-loading",
    "kills-in-confirming",
    "kills-in-unloading",
    "pauses-in-loading",
    "pauses-in-unloading",
    "robot-forgets-loading",
    "robot-forgets-unloading",
    "station-forgets-loading",
    "station-forgets-unloading",
    "keys-in-transfers",
    "lossy-wire",
    "eject-away-long",
    "long-split",
    "killed-while-unloading",
    "paused-while-unloading",
    "killed-while-loading",
    "eject-cut-from-one",
    "lost-carrier",
    "keys",
    "shrink",
    "false-robot",
    "false-bids",
    "new-disks-after-growth",
    "grown-from-two-old-plan",
    "grown-from-one-old-plan",
    "grown-from-two-new-plan",
    "grown-from-one-host-empty-disks",
    "empty-disk-after-retirements",
    "moves",
    "several-berths",
    "tokens-asked-again",
    "dead-majority-comes-back",
    "settings-that-restart",
    "shared-hosts",
    "restored-to-before-its-growth",
    "full-disks-in-transfers",
    "crawling-fleet",
    "lossy-docks",
)


def play(name: str, options: argparse.Namespace) -> NoReturn:
    """One story, as the first process of its own namespaces. When it ends, so does all that it started."""
    work = options.inside / name
    work.mkdir()
    record = Record(options.inside / f"{name}.jsonl")
    record.add("story", name=name, seed=options.seed, about=STORIES[name].about, began=record.began)
    timers = REAL_TIMERS if options.real_timers else SHORT_TIMERS
    stage = Stage(record, work, options.seed, options.seconds, options.size, timers)
    try:
        STORIES[name].play(stage)
        stage.finish()
    except Exception as error:
        record.add("audit_failed", why=repr(error), where=traceback.format_exc())
    if hasattr(stage, "site"):
        stage.site.close()
    os._exit(0)


def play_all(names: list[str], options: argparse.Namespace) -> list[Path]:
    for tool in ("unshare", "nsenter", "ip", "nft", "strace", "mosquitto"):
        if not shutil.which(tool):
            print(f"needs `{tool}`")
            sys.exit(2)
    compileall.compile_dir("src", quiet=1)  # nodes write no bytecode, so each start would compile it all
    out = Path(tempfile.mkdtemp(prefix=f"site-audit-{options.seed}-"))
    print(f"records and logs: {out}", flush=True)
    isolate = [
        "unshare",
        *["-r"] * (os.getuid() != 0),
        "--net",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
    ]
    settings = [
        "--inside",
        out,
        "--seed",
        options.seed,
        "--seconds",
        options.seconds,
        "--size",
        options.size,
        *["--real-timers"] * options.real_timers,
    ]
    waiting = sorted(names, key=lambda name: name not in SLOW_FIRST)
    running: list[subprocess.Popen[bytes]] = []
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        while waiting or running:
            running = [process for process in running if process.poll() is None]
            if waiting and len(running) < options.jobs:
                command = [
                    *isolate,
                    sys.executable,
                    "-m",
                    "audit.site",
                    *map(str, settings),
                    "--story",
                    waiting.pop(0),
                ]
                running.append(subprocess.Popen(command, env={**os.environ, "OPENBLAS_NUM_THREADS": "1"}))
            time.sleep(2.5 if waiting else 0.5)  # starting nodes is what takes the processors
    finally:
        for process in running:
            process.kill()
    return [out / f"{name}.jsonl" for name in names]


def main(arguments: list[str] | None = None) -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120, help="of random faults")
    parser.add_argument(
        "--size", type=int, default=6, help="induct stations, in the stories that take any number"
    )
    parser.add_argument(
        "--story", action="append", choices=list(STORIES), metavar="NAME", help=", ".join(STORIES)
    )
    # --real-timers checks the timers that a site ships with. What more it finds was not measured. It is off
    # because one story then takes 7 minutes. Use it after a change to those timers. The runs are in
    # journal/99-auditing-the-bug-fixes.md.
    parser.add_argument("--real-timers", action="store_true", help="give parcels up after 270 s, and not 50")
    parser.add_argument("--jobs", type=int, default=2 * len(os.sched_getaffinity(0)), help="sites at a time")
    parser.add_argument("--show", type=int, default=2, help="failures to print, for each promise and story")
    parser.add_argument("--only", nargs="+", metavar="ID", help="print and count only these promises")
    parser.add_argument("--judge", nargs="+", type=Path, metavar="RECORD")
    parser.add_argument("--falsify", nargs="+", type=Path, metavar="RECORD")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args(arguments)
    if options.inside:
        play(options.story[0], options)
    if options.falsify:
        return falsify.report(options.falsify)
    return verdict.report(
        options.judge or play_all(options.story or list(STORIES), options), options.show, options.only
    )


if __name__ == "__main__":
    sys.exit(main())
