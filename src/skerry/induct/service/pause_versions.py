"""The version at which a station writes a pause or a resume, so that every robot follows it.

A robot follows the highest version that it has heard. The stations may lack that version, after a restore or
if too few of them answer. So a write also outranks what this station has heard from the robots. Only the
number is taken from the radio, and never the order. Any robot can forge a number, so one write goes only
`_ROUNDS_MAX` beyond the stations' own.
"""

from math import inf

from skerry.model.ledger_rows import ServiceState, Subject

_ROUNDS_MAX = 4096
_MISSED_ROUNDS = 1024
"""A pause skips so many if the silent stations may have later resumes."""
_ROUNDS_A_WRITE = 2


class PauseVersions:
    def __init__(self, write_s: float) -> None:
        """No write lasts longer than `write_s`."""
        self.may_lack_resumes: set[Subject] = set()
        """The subjects that only the lesser half of the stations has last settled."""
        self._write_s = write_s
        self._heard_rounds: dict[Subject, int] = {}
        self._due_at: dict[Subject, tuple[ServiceState, float]] = {}

    def rounds_to_skip(self, own: ServiceState, *, is_pause: bool) -> int:
        behind = max(self._heard_rounds.get(own.node, 0) - own.round, 0)
        return min(behind, _ROUNDS_MAX) + _MISSED_ROUNDS * (is_pause and own.node in self.may_lack_resumes)

    def is_overdue(self, own: ServiceState, heard: ServiceState, now: float) -> bool:
        """Notes an order that outranks the station's. True once no write that is under way can explain it."""
        self._heard_rounds[own.node] = heard.round
        state, due_at = self._due_at.get(own.node, (None, inf))
        if state != own:
            due_at = now if heard.round > own.round + _ROUNDS_A_WRITE else now + self._write_s
        self._due_at[own.node] = own, now + self._write_s if now >= due_at else due_at
        return now >= due_at
