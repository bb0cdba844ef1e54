"""A digest of each fuzz seed's history: `python benchmarks/history_digests.py > before.txt`.

A change that should alter no behaviour must print the same lines as the commit before it. A digest covers the
counters and every event but `usage`, which measures the machine. The seeds come from each of the fuzzer's
ranges, so they include slow transfers, drains, late copies of requests and changes of the site.
"""

import hashlib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import msgspec

from skerry.strategies import DEFAULT, STRATEGIES
from skerry_testbed.fuzz.harsh_cases import FIRST_AUCTION_SEED, FIRST_HARSH_SEED
from skerry_testbed.fuzz.transfer_nemesis import FIRST_SEED
from skerry_testbed.fuzz.trial import run_trial
from skerry_testbed.history import read_history
from skerry_testbed.history.json_lines import lines

RANGES = (0, FIRST_SEED, FIRST_HARSH_SEED, FIRST_AUCTION_SEED)


def digest(seed: int) -> str:
    with TemporaryDirectory() as folder:
        trial = run_trial(seed, STRATEGIES[DEFAULT], Path(folder), site_changes=True, late_copies=True)
        hashed, events = hashlib.sha256(repr(sorted(trial.reached.items())).encode()), 0
        for line in lines(read_history(Path(folder)), None):
            if msgspec.json.decode(line)["ev"] != "usage":
                hashed.update(line)
                events += 1
    verdict = ", ".join(sorted({failure.clause for failure in trial.failures})) or "passed"
    return f"{seed:>10} {hashed.hexdigest()[:16]} {events:>7} events  {verdict}"


@click.command(help=__doc__)
@click.option("--seeds", default=20, show_default=True, help="How many from each range.")
@click.option("--first", default=0, show_default=True, help="Where to begin in each range.")
@click.option("--jobs", type=int, help="Processes. The default is one for each core.")
def main(seeds: int, first: int, jobs: int | None) -> None:
    chosen = [start + first + offset for start in RANGES for offset in range(seeds)]
    with ProcessPoolExecutor(jobs) as pool:
        for line in pool.map(digest, chosen):
            click.echo(line)


if __name__ == "__main__":
    main()
