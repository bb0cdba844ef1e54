"""The order in which the submissions of one batch are saved.

A first-in, first-out belt goes by the order of saving, and each task of a batch is a request of its own. If
one has to be repeated, those behind it must not be saved meanwhile. So a submission may write its row only
once all before it are *settled*: each has a row, or a final refusal. Otherwise it is to be repeated too.
"""

from collections.abc import Iterable


class SavingOrder:
    def __init__(self, barcodes: Iterable[str]) -> None:
        self._unsettled = dict.fromkeys(barcodes)

    def settle(self, barcode: str) -> None:
        self._unsettled.pop(barcode, None)

    def is_next(self, barcode: str) -> bool:
        return next(iter(self._unsettled), barcode) == barcode
