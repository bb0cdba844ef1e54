"""Loads a running site while you cut its computers' power, and then checks every answer that it gave.

    python benchmarks/power_loss.py SITE SECONDS

Four clients at each induct station save tasks without a pause. They cancel most, so that no belt fills, and
leave the rest to the robots. Each request is tried for only a moment, since a repeat would save a lost task
again and so hide the loss. All stations have to be back within a minute of the end.
"""

import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from skerry.client import Client, Refused, Task, Unknown

CLIENTS, LEFT_TO_ROBOTS = 4, 0.002


def load(hub: Client, induct: str, until: float) -> tuple[dict[str, Task], Counter[str]]:
    """The last that was said of each task, and a count of the answers."""
    told: dict[str, Task] = {}
    answers: Counter[str] = Counter()
    while time.monotonic() < until:
        barcode = f"P{random.getrandbits(64):016x}"
        try:
            told[barcode] = hub.submit(barcode, induct, "eject-0")
            answers["saved"] += 1
            if random.random() >= LEFT_TO_ROBOTS:
                told[barcode] = cancel(hub, barcode, induct, until + 60)
                answers["cancelled"] += 1
        except Unknown:
            answers["unknown"] += 1
        except Refused as refusal:
            answers[f"refused with {refusal.status}"] += 1
            time.sleep(0.1)
    return told, answers


def cancel(hub: Client, barcode: str, induct: str, until: float) -> Task:
    while True:
        try:
            return hub.cancel(barcode, induct, attempt=1)
        except Unknown:
            if time.monotonic() >= until:
                raise


def main(site: Path, for_s: float) -> int:
    hub, until = Client(site, patience_s=1), time.monotonic() + for_s
    inducts = list(hub.inducts)
    with ThreadPoolExecutor(CLIENTS * len(inducts)) as threads:
        records = list(threads.map(lambda induct: load(hub, induct, until), inducts * CLIENTS))
    told = [task for tasks, _ in records for task in tasks.values()]
    patient = Client(site, patience_s=60)
    held = {task.uid: task for induct in inducts for task in patient.tasks(induct)}
    lost = [task for task in told if task.uid not in held]
    undone = [task for task in told if task.ended and held.get(task.uid, task).state != task.state]
    print("answers:", dict(sum((answers for _, answers in records), Counter())))
    print("in the end:", dict(Counter(task.state.value for task in held.values())))
    print(f"{len(lost)} acknowledged tasks are lost, and {len(undone)} outcomes are undone")
    return bool(lost or undone)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), float(sys.argv[2])))
