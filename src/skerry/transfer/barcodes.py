"""Whether the name that a vehicle gives its load shows that the load is another parcel.

That name may be the parcel's barcode, or only the vehicle's own number. It counts as a barcode if it is that
of another parcel which is on the belt or has lately left it, or if the vehicle has been reporting barcodes.
The vehicle knows only of parcels that were saved before its pick was ordered. So it also passes the name on.
The belt looks for it among the later ones before the task reads `picked_up`, and the ledger before it permits
the drop.
"""

from collections.abc import Iterable
from itertools import islice
from zlib import crc32

from skerry.model.task_id import barcode_of, is_barcode
from skerry.transfer.deck import Position
from skerry.transfer.hardware import Sensor

_DIGESTS_MAX = 128  # they have to fit into a `Go`
_DIGEST_BYTES = 4
_COUNTER_DIGITS = 3  # a vehicle that counts its loads would often meet a barcode that is so short a number


def digests_of(tasks: Iterable[str]) -> bytes:
    return b"".join(_digest(barcode_of(task)) for task in islice(tasks, _DIGESTS_MAX))


def names_one_of(name: str, tasks: Iterable[str]) -> bool:
    return bool(name) and name in map(barcode_of, tasks)


def other_name(position: Position, sensor: Sensor) -> str:
    """The name of the load, if that could be a barcode and is not the one on its label."""
    name, label = _name(sensor), position.label
    return name if label and is_barcode(name) and name != barcode_of(label.task) else ""


class BarcodeCheck:
    def __init__(self) -> None:
        self._reads_barcodes = False

    def shows_another(self, position: Position, sensor: Sensor) -> bool:
        """A name that the belt doesn't know is judged only at the chute, since the barcode may come late."""
        if not (position.label and (name := _name(sensor))):
            return False
        if name == barcode_of(position.label.task):
            self._reads_barcodes = True
            return False
        digest, others = _digest(name), position.others
        if any(others.startswith(digest, at) for at in range(0, len(others), _DIGEST_BYTES)):
            return True
        if not (self._reads_barcodes and position.needs_showing):
            return False
        self._reads_barcodes = False  # it may have gone over to numbers, which must not cost every parcel
        return True


def _name(sensor: Sensor) -> str:
    name = sensor.load_id
    return name if sensor.loaded and not (name.isdecimal() and len(name) <= _COUNTER_DIGITS) else ""


def _digest(barcode: str) -> bytes:
    return crc32(barcode.encode(errors="replace")).to_bytes(_DIGEST_BYTES)
