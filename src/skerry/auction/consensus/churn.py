# cython: cpow=True
"""How fast claims have been changing hands in a node's view. `bidding.damping` says what follows from it."""

_HALF_LIFE_S = 0.35
_CALM_S = 2.0


class Churn:
    """It counts *renamings*: a parcel is listed without a claimant, gets a new one, or loses one."""

    def __init__(self) -> None:
        self.calm_ended_s = 0.0
        """When a renaming last came after two seconds without any."""
        self._count = self._renamed_s = 0.0

    def on_renaming(self, logical_now_s: float) -> None:
        if logical_now_s > self._renamed_s + _CALM_S:
            self.calm_ended_s = logical_now_s
        self._count, self._renamed_s = self.at(logical_now_s) + 1, logical_now_s

    def at(self, logical_now_s: float) -> float:
        """About how many there were in the last half second. A caller's time may be from before the last, by
        as much as the clock has jumped."""
        return self._count * float(0.5 ** (max(0.0, logical_now_s - self._renamed_s) / _HALF_LIFE_S))
