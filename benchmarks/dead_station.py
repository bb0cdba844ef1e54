"""What one dead induct station costs, seen from outside a fleet of real processes under peak load.

    python -m benchmarks.dead_station scenarios/other/dead-station.toml --out runs/dead-station

The busiest station dies for good, then all the others restart at once, and later the dead one is retired. It
prints the time from a request to its 201 before any fault, how long the others refused work, what became of
the parcels that had left the dead one's belt, and how soon every ledger was fully protected again. It exits
with 1 if any of these is beyond what docs/promises.md allows. At full size it takes about six minutes.
"""

import asyncio
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from random import Random

import aiohttp
import click
import numpy as np

from audit.fleet import SKERRY, Endpoints, Fleet, fleet_up
from audit.ground_truth import read_truth
from audit.record import OUTCOMES, Record

REFUSED_S = 10.0
PROTECTED_S = 60.0
_PATIENCE_S = 30.0
_DRAIN_S = 420.0


@dataclass
class Task:
    barcode: str
    induct: str
    submitted_s: float
    took_s: float = float("inf")  # until it was saved or turned away with 429
    saved: bool = False
    state: str = ""


class Trial:
    def __init__(self, fleet: Fleet, ejects: int, per_hour: float, seed: int) -> None:
        self.fleet, self.ejects, self.per_hour, self.rng = fleet, ejects, per_hour, Random(seed)
        self.stations = self.rng.sample(list(fleet.urls), len(fleet.urls))  # the busiest first
        self.dead, *self.others = self.stations
        self.tasks: list[Task] = []
        self.died_s = self.protected_s = float("inf")

    async def run(self, calm_s: float, retire_after_s: float, faults: bool) -> None:
        async with asyncio.TaskGroup() as self.clients:
            load = self.clients.create_task(self._load())
            await asyncio.sleep(calm_s)
            if faults:
                await self._inject(retire_after_s)
            load.cancel()
        if faults:
            await self._read_outcomes()

    async def _inject(self, retire_after_s: float) -> None:
        fleet, self.died_s = self.fleet, self.fleet.now()
        await fleet.control("POST", "/v1/faults", {"kind": "crash", "nodes": [self.dead]})
        await asyncio.sleep(5)
        await fleet.control("POST", "/v1/faults", {"kind": "crash", "nodes": self.others, "for_s": 1})
        for station in self.others:  # so that each has a client waiting from the start
            self._submit_at(station)
        await asyncio.sleep(retire_after_s - 5)
        retiring_s = fleet.now()
        while (await fleet.ask("retire", "", self.others[0], f"/v1/nodes/{self.dead}/retire")).code != 200:
            await asyncio.sleep(0.5)
        while fleet.now() < retiring_s + 2 * PROTECTED_S:
            if await self._all_protected():
                self.protected_s = fleet.now() - retiring_s
                return
            await asyncio.sleep(0.5)

    async def _all_protected(self) -> bool:
        """Every ledger, the dead station's too, in the opinion of each of its six replicas."""
        stations = await asyncio.gather(*(self.fleet.get(name, "/v1/station") for name in self.others))
        copies = [ledger for station in stations for ledger in station.get("ledgers", ())]
        return len(copies) == 6 * len(self.stations) and all(
            copy["protection"] == "full" and self.dead not in copy["replicas"] for copy in copies
        )

    async def _load(self) -> None:
        weights = [1 / rank**0.4 for rank in range(1, len(self.stations) + 1)]
        while True:
            await asyncio.sleep(self.rng.expovariate(self.per_hour / 3600))
            self._submit_at(self.rng.choices(self.stations, weights)[0])

    def _submit_at(self, station: str) -> None:
        self.tasks.append(task := Task(f"D{len(self.tasks)}", station, self.fleet.now()))
        self.clients.create_task(self._submit(task, f"eject-{self.rng.randrange(self.ejects)}"))

    async def _submit(self, task: Task, eject: str) -> None:
        body = {"id": task.barcode, "eject": eject}
        while self.fleet.now() < task.submitted_s + _PATIENCE_S:
            answer = await self.fleet.ask("submit", task.barcode, task.induct, "/v1/tasks", body)
            if answer.code not in (0, 503):
                task.took_s, task.saved = answer.got_s - task.submitted_s, answer.saved
                return
            await asyncio.sleep(0.1)

    async def _read_outcomes(self) -> None:
        fleet, until_s = self.fleet, self.fleet.now() + _DRAIN_S
        while fleet.now() < until_s and (
            left := [t for t in self.tasks if t.saved and t.state not in OUTCOMES]
        ):
            for task in left:
                at = fleet.record.mirrors[task.induct][-1] if task.induct == self.dead else task.induct
                read = await fleet.get(at, f"/v1/tasks/{task.barcode}", {"induct": task.induct})
                task.state = read.get("state", task.state)
            await asyncio.sleep(5)


async def _drive(endpoints: Endpoints, ejects: int, per_hour: float, seed: int, *plan: float) -> Trial:
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, force_close=True)) as session:
        fleet = Fleet(session, endpoints, Record())
        await fleet.meet()
        trial = Trial(fleet, ejects, per_hour, seed)
        await trial.run(plan[0], plan[1], faults=plan[1] > 0)
        return trial


@click.command(help=__doc__)
@click.argument("scenario", type=click.Path(exists=True, path_type=Path))
@click.option("--out", required=True, type=click.Path(path_type=Path))
@click.option("--seed", default=1)
@click.option("--ejects", default=300, help="How many eject stations the scenario has.")
@click.option("--per-hour", default=12_000.0)
@click.option("--calm", "calm_s", default=90.0, help="Seconds of load before the first fault.")
@click.option("--retire-after", "retire_s", default=15.0, help="Seconds from the death. 0: no faults at all.")
def main(
    scenario: Path, out: Path, seed: int, ejects: int, per_hour: float, calm_s: float, retire_s: float
) -> None:
    with fleet_up(scenario, out, seed) as endpoints:
        trial = asyncio.run(_drive(endpoints, ejects, per_hour, seed, calm_s, retire_s))
    calm = [1000 * task.took_s for task in trial.tasks if task.saved and task.submitted_s < trial.died_s - 1]
    p50, p90, p99, most = np.percentile(calm, [50, 90, 99, 100])
    click.echo(
        f"Request to 201, {len(calm)} tasks: p50 {p50:.1f}, p90 {p90:.1f}, p99 {p99:.1f}, max {most:.1f} ms"
    )
    if not retire_s:
        return
    with subprocess.Popen([*SKERRY, "history", out], stdout=subprocess.PIPE) as printer:
        assert printer.stdout
        truth = read_truth(printer.stdout)
    living = [task for task in trial.tasks if task.induct != trial.dead]
    refused_s = max(task.took_s for task in living)
    carried = [
        task for task in trial.tasks if task.induct == trial.dead and truth.of(task.barcode, "handover")
    ]
    on_their_way = sum(all(drop.t > trial.died_s for drop in truth.of(t.barcode, "drop")) for t in carried)
    lost = [task for task in (*carried, *living) if task.saved and task.state != "delivered"]
    click.echo(
        f"Longest wait at a living station, of {len(living)} tasks: {refused_s:.1f} s (1 s of it down)"
    )
    click.echo(
        f"Parcels that left the dead station's belt: {len(carried)}, {on_their_way} still on their way"
    )
    click.echo(f"Of those, and of all the other stations' parcels, not delivered: {len(lost)}")
    click.echo(
        f"From the request to retire it until every ledger was fully protected: {trial.protected_s:.1f} s"
    )
    sys.exit(bool(lost) or not on_their_way or refused_s > REFUSED_S or trial.protected_s > PROTECTED_S)


if __name__ == "__main__":
    main()
