"""`skerry run` and `skerry up`, from the scenario to the folder that is to be judged."""

import shutil
from pathlib import Path

from msgspec.structs import replace

from skerry.harness.crew import Crew
from skerry.harness.machines import Machines
from skerry.harness.stage import Stage
from skerry.hub.errors import BadInput
from skerry.hub.strategy import Strategy
from skerry.world.cast import Cast
from skerry.world.load import Load
from skerry.world.scenario import Scenario


def launch(
    scenario: Scenario,
    strategy: Strategy,
    machines: Machines,
    out: Path,
    *,
    endless: bool = False,
    drain_s: float | None = None,
) -> bool:
    """Runs this machine's share. True if the whole run's history is now under `out`."""
    if endless:
        scenario = replace(scenario, load=(), burst=(), replay=(), fault=(), warmup_s=0)
    cast = Cast(scenario, scenario.read_floor())
    load = Load(cast)
    stage = Stage(cast, strategy, machines, out, endless=endless)
    if stage.central and machines.count > 1:
        raise BadInput("--strategy central: a dispatcher that knows everything runs on one machine only")
    if scenario.radio.mac == "csma" and machines.count > 1:
        raise BadInput(
            'radio.mac = "csma": senders give way to each other within microseconds, so shared air runs on '
            'one machine only. Use one machine, `skerry sim`, or mac = "cap"'
        )
    if machines.count > 1 and (scenario.battery or scenario.stations.swap_s):
        raise BadInput(
            "[battery] and stations.swap_s run on one machine only:"
            " the line for a berth or a charger is not shared between machines"
        )
    _tidy(stage)
    crew = Crew(stage)
    try:
        crew.start(load)
        # Not before the forks: see `crew`.
        from skerry.harness.conductor import conduct

        return conduct(stage, load, crew, drain_s)
    finally:
        crew.stop()


def _tidy(stage: Stage) -> None:
    try:
        stage.logs.mkdir(parents=True, exist_ok=True)
        for name in ("endpoints.json", "report.json", "report.html", "record.msgpack"):
            (stage.out / name).unlink(missing_ok=True)
        for path in stage.logs.glob("*.traceback"):
            path.unlink()
        if stage.machines.count == 1:
            stage.clear()
            shutil.rmtree(stage.logs)
            stage.logs.mkdir()
    except OSError as error:
        raise BadInput(f"--out: {error.filename}: {error.strerror}") from None
