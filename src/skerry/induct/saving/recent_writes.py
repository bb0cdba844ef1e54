"""The barcodes about which a write has been answered lately.

Such an answer tells its client that no write which it had given up will act any more, whatever attempt that
named. So the barcode's next attempt needs a stamp. The latest are kept however old they are.

Only a 201 doesn't count. Attempts are submitted in their order, and a lower one is refused anyway.
"""

from collections import OrderedDict
from math import inf

BARCODES_KEPT = 4096
LATE_S = 1800.0  # twice as long as TCP goes on trying by default


class RecentWrites:
    """For one epoch. It is kept in memory only, so at first any barcode may be among them."""

    def __init__(self, now: float) -> None:
        self._answered_at = OrderedDict[str, float]()
        self._others_at = now

    def may_include(self, barcode: str, now: float) -> bool:
        if barcode in self._answered_at:
            return self._answered_at[barcode] > -inf
        return now < self._others_at + LATE_S

    def add(self, barcode: str, now: float) -> None:
        self._answered_at[barcode] = now
        self._answered_at.move_to_end(barcode)
        if len(self._answered_at) > BARCODES_KEPT:
            self._others_at = max(self._others_at, self._answered_at.popitem(last=False)[1])

    def on_first_saved(self, barcode: str) -> None:
        if barcode not in self._answered_at:
            self.add(barcode, -inf)
