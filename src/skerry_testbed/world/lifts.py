"""Each vehicle's latest lift, and the token that its station showed. Follows facts, and decides nothing."""

from skerry.model.node_names import Kind, NodeId
from skerry.transfer.hardware import Lift
from skerry_testbed.world.physical_events import GateClosed, GateOpened, LiftBegan


class Lifts:
    def __init__(self) -> None:
        self.under_way: dict[NodeId, LiftBegan] = {}
        self.tokens: dict[tuple[str, NodeId], str] = {}
        """By task and robot."""
        self.awaited: dict[str, GateOpened] = {}
        """The tasks for which a belt's gate is open."""
        self.fumbled: dict[NodeId, str] = {}
        """By robot: the id of the last pick that its vehicle has reported as failed."""
        self._latest: dict[NodeId, str] = {}
        self._made: dict[NodeId, Lift] = {}

    def on_gate_opened(self, fact: GateOpened) -> None:
        if fact.at < Kind.EJECT:
            self.tokens[fact.task, fact.robot] = fact.token or self.tokens.get((fact.task, fact.robot), "")
            self.awaited[fact.task] = fact

    def on_gate_closed(self, fact: GateClosed) -> None:
        self.awaited.pop(fact.task, None)

    def open_to(self, robot: NodeId, induct: NodeId) -> list[str]:
        """The tasks for which this belt's gate is open to this robot."""
        return [task for task, gate in self.awaited.items() if (gate.robot, gate.at) == (robot, induct)]

    def on_began(self, fact: LiftBegan) -> None:
        self.under_way[fact.robot], self._latest[fact.robot] = fact, fact.lift.id

    def on_made(self, robot: NodeId) -> None:
        if began := self.under_way.pop(robot, None):
            self._made[robot] = began.lift

    def is_under_way(self, robot: NodeId) -> bool:
        return robot in self.under_way

    def latest(self, robot: NodeId) -> str:
        return self._latest.get(robot, "")

    def has_made(self, robot: NodeId, lift: Lift) -> bool:
        return robot in self._made and self._made[robot].id == lift.id

    def finished_picks(self, robot: NodeId) -> tuple[str, ...]:
        made = self._made.get(robot)
        return (made.id,) if made and made.action == "pick" else ()
