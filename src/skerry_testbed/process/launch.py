"""`skerry run` and `skerry up`, from the scenario to the folder that is to be judged."""

from contextlib import ExitStack
from pathlib import Path

from msgspec.structs import replace

from skerry.model.errors import BadInput
from skerry.model.strategy import Strategy
from skerry_testbed.machine import run_folder
from skerry_testbed.machine.addresses import Machines
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.process.helper_processes import Supervisor
from skerry_testbed.process.records_in_memory import free_leftovers, records_in_memory, suits
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.load import Load
from skerry_testbed.world.scenario import Scenario


def launch(
    scenario: Scenario,
    strategy: Strategy,
    machines: Machines,
    out: Path,
    *,
    endless: bool = False,
    drain_s: float | None = None,
) -> bool:
    """Runs this machine's share. True if the whole run's history is now under `out`, which is locked."""
    if endless:
        scenario = replace(scenario, load=(), burst=(), replay=(), fault=(), warmup_s=0)
    fleet_setup = FleetSetup(scenario, scenario.read_floor())
    load = Load(fleet_setup)
    run_context = RunContext(fleet_setup, strategy, machines, out, endless=endless)
    if run_context.central and machines.count > 1:
        raise BadInput("--strategy central: a dispatcher that knows everything runs on one machine only")
    if machines.count > 1 and scenario.stand:
        raise BadInput("[stand] runs on one machine only: machines don't agree at once on a stand's head")
    _clear_earlier_run(run_context)
    with ExitStack() as stack:
        # On several machines the history has to outlast a loss of power.
        if machines.count == 1 and not endless and suits(len(fleet_setup.nodes)):
            run_context.undo_logs = stack.enter_context(records_in_memory(out))
        supervisor = Supervisor(run_context)
        stack.callback(supervisor.stop)
        supervisor.start(load)
        # Not before the forks: see `helper_processes`.
        from skerry_testbed.process.coordinator import coordinate

        return coordinate(run_context, load, supervisor, drain_s)


def _clear_earlier_run(run_context: RunContext) -> None:
    if run_context.machines.count == 1:
        free_leftovers(run_context.out)
        run_folder.clear(run_context.out)
    else:  # this machine may be rejoining a run, which only `RunContext.clear` can tell
        run_folder.clear(run_context.out, (*run_folder.REPORTS, "history"))
    run_context.logs.mkdir(exist_ok=True)
    for path in run_context.logs.glob("*.traceback"):
        path.unlink()
