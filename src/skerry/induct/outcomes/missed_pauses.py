"""Notices pauses that a sequencer has not seen in force, as after a restart or a cut of the wire.

A robot may still stand because of one, out of the resume's reach. A pause's state has no time, so a new
sequencer takes each that has ended for one that has only just ended.
"""

from collections.abc import Mapping

from skerry.fleet_orders.subjects import is_in_force
from skerry.model.ledger_rows import ServiceState


class MissedPauses:
    def __init__(self) -> None:
        self._seen: Mapping[str, ServiceState] = {}

    def has_missed_one(self, places: Mapping[str, ServiceState]) -> bool:
        """Since the last call. `places` has the saved state of the fleet and of each place."""
        before, self._seen = self._seen, places
        return any(
            (old := before.get(name)) is None or (old != state and not is_in_force(old))
            for name, state in places.items()
            if state.version and not is_in_force(state)
        )
