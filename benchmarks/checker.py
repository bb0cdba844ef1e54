"""How long the checker and the report take on a made-up history of any size.

    python benchmarks/checker.py runs/made-up --robots 3600 --tasks 8400 --seconds 700

Every node changes its view of every task three times, a third of the tasks are slow to settle, a few robots
drop out of the group and come back ten times a second, and robots crash throughout.
"""

import resource
import shutil
import time
from pathlib import Path

import click
import numpy as np

from skerry.model.node_names import NOBODY, Kind
from skerry_testbed.history import FileWriter, events
from skerry_testbed.history.files import FOLDER, VIEW
from skerry_testbed.history.packed_views import pack_folder
from skerry_testbed.report import conclude


def make_up(run: Path, robots: int, tasks: int, seconds: float) -> None:
    random = np.random.default_rng(1)
    shutil.rmtree(run / FOLDER, ignore_errors=True)
    write = FileWriter(run, "harness", lambda: 0.0).write
    inducts = Kind.INDUCT + np.arange(max(1, robots // 15))
    nodes = np.concatenate([np.arange(robots), inducts])
    write(events.Start(0, seconds, 10, 3, 16))
    for tick in range(int(10 * seconds)):
        labels = np.zeros(len(nodes))
        # Now and then the groups hold still, so that promise 3 has something to judge.
        labels[np.random.default_rng(tick if tick % 100 < 70 else 0).integers(robots, size=5)] = range(1, 6)
        write(events.Groups.labelled(nodes, labels, tick / 10))
    for crash in range(int(seconds / 20) * 12):
        t, robot = 1.0 + crash // 12 * 20, robots // 2 + crash % (robots // 2)
        write(events.Down(robot, "crash", t=t))
        write(events.Up(robot, t=t + 30))
    arrivals = np.sort(random.uniform(0, seconds - 60, tasks))
    carriers = random.integers(robots // 4, size=tasks)
    for task_key, (t, robot) in enumerate(zip(arrivals.tolist(), carriers.tolist(), strict=True)):
        task, induct = f"parcel-{task_key}", int(inducts[task_key % len(inducts)])
        write(events.Submit(task, induct, Kind.EJECT, t=t))
        write(events.TaskKey(induct, task_key, task, t=t))
        write(events.Ack(task, t=t))
        write(events.Handover(task, robot, task, t=t + 8))
        write(events.Drop(task, robot, Kind.EJECT, t=t + 50))
        write(events.OutcomeRead(task, "delivered", t=t + 51))
    write(events.End(drained=True, t=seconds))
    spread_s = np.where(np.arange(tasks) % 3, 0.3, 0.9)[:, None]
    for node in nodes.tolist():
        rows = np.zeros((tasks, 3), VIEW)
        rows["t"] = arrivals[:, None] + [0, 0.9, 8.01] + spread_s * random.random((tasks, 3))
        rows["claimant"] = np.stack([carriers + 1, carriers, np.full(tasks, NOBODY)], axis=1)
        rows["task_key"], rows["node"], rows["whole"] = np.arange(tasks)[:, None], node, True
        rows.ravel()[np.argsort(rows["t"].ravel())].tofile(run / FOLDER / f"{node}.0.views")
    click.echo(f"{3 * tasks * len(nodes):,} views")


@click.command(help=__doc__)
@click.argument("run", type=click.Path(path_type=Path))
@click.option("--robots", default=600)
@click.option("--tasks", default=3000)
@click.option("--seconds", default=1000.0)
def main(run: Path, robots: int, tasks: int, seconds: float) -> None:
    make_up(run, robots, tasks, seconds)
    began = time.perf_counter()
    pack_folder(run / FOLDER)
    packed_mb = sum(path.stat().st_size for path in (run / FOLDER).glob("*.packed")) / 1e6
    click.echo(f"Packed into {packed_mb:,.0f} MB in {time.perf_counter() - began:.1f} s")
    began = time.perf_counter()
    conclude(run)
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    click.echo(f"Judged and reported in {time.perf_counter() - began:.1f} s, in {peak_mb:,.0f} MB at most")


if __name__ == "__main__":
    main()
