"""A conveyor or a chute for a station that has none: a stand that vehicles pick from or drop onto.

A person or another system puts the parcels there. It moves nothing, and has no scanner and no sensor.
"""

from collections.abc import Sequence

from skerry.model.node_names import NodeId
from skerry.model.ports import Label


class BareStand:
    def is_clear(self) -> bool:
        return True

    def open(self, task: str, robot: NodeId, token: str) -> None:
        pass

    def has_passed(self, task: str) -> bool | None:
        return None

    def admit(self, label: Label) -> None:
        pass

    def scan(self) -> Sequence[Label] | None:
        return None

    def scan_head(self) -> Sequence[Label] | None:
        return None

    def close(self, task: str) -> None:
        pass

    def divert(self, task: str) -> None:
        pass
