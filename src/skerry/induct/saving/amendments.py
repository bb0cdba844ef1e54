"""The changes that a client can make to a task whose parcel is on the belt, short of cancelling it.

Each is a versioned field of the row, so `Intake` treats them alike.
"""

from typing import NamedTuple

from msgspec.structs import replace

from skerry.induct.saving.validation import fault_by_plan, fault_in_route
from skerry.model.ledger_rows import OutcomeKind, Priority, Row
from skerry.model.ports import NodeContext
from skerry.model.task_routes import Route
from skerry.model.tasks import Redirect


class NewPriority(NamedTuple):
    level: int

    def holds_in(self, row: Row) -> bool:
        return row.level == self.level

    def version_in(self, row: Row) -> int:
        return row.priority.version

    def applied_to(self, row: Row) -> Row:
        return replace(row, priority=Priority(row.priority.version + 1, self.level))

    def is_needless(self, committed: Row, *, on_the_belt: bool) -> bool:
        """Whether a task that was saved with this value does what the client wants."""
        return on_the_belt


class NewRoute(NamedTuple):
    to: Redirect

    def fault_for(self, row: Row, context: NodeContext) -> str | None:
        """The requirements that it adds have to go together with those that the task has now."""
        to = replace(self.to, requires=self.applied_to(row).requires) if self.to.also_requires else self.to
        return fault_in_route(to) or fault_by_plan(to, context)

    def holds_in(self, row: Row) -> bool:
        return replace(row.wanted, is_late=False) == Route.of(self.to, row.route.version, row.requires)

    def version_in(self, row: Row) -> int:
        return row.route.version

    def applied_to(self, row: Row) -> Row:
        return replace(row, route=Route.of(self.to, row.route.version + 1, row.requires))

    def is_needless(self, committed: Row, *, on_the_belt: bool) -> bool:
        """Even after its pickup, the parcel goes where the client wants it."""
        return committed.end.kind in (OutcomeKind.OPEN, OutcomeKind.DELIVERED)


Amendment = NewPriority | NewRoute
