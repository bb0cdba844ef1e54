"""Requests of other clients than the load's, which fare as those do (`sim/http.py`)."""

from collections.abc import Callable

from skerry.induct import InductNode
from skerry.model.node_names import NodeId
from skerry.model.requests import AnyAnswer
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.load_client import ANSWER_S


def ask(
    simulation: Simulation,
    induct: NodeId,
    request: Callable[[InductNode, float, Callable[[AnyAnswer], None]], None],
    on_answer: Callable[[AnyAnswer | None], None],
) -> None:
    """Calls `on_answer` exactly once, with None if the connection failed or nothing came in time."""
    timeline, wired = simulation.timeline, simulation.physics.active_faults.wired
    is_over = False

    def end(answer: AnyAnswer | None = None) -> None:
        nonlocal is_over
        if not is_over:
            is_over = True
            on_answer(answer)

    def reply(answer: AnyAnswer) -> None:
        if wired(induct):
            timeline.after(1, lambda: end(answer))

    if simulation.hosts[induct].node is None or not wired(induct):
        timeline.after(1, end)
    else:
        timeline.after(ms_of(ANSWER_S), end)
        simulation.hosts[induct].call(lambda station, now: request(station, now, station.gated(reply)))
