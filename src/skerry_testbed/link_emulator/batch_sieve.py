# cython: infer_types=True
"""Takes out of one of the air's batches what only other machines' radios hear. `air` has the format."""

from array import array
from collections.abc import Iterable

from skerry_testbed.link_emulator.air import RADIO_BITS

_RADIO_MASK = (1 << RADIO_BITS) - 1


class BatchSieve:
    def __init__(self, wanted: Iterable[bool]) -> None:
        """`wanted` has an entry for each radio."""
        self._wanted = array("B", wanted)
        self._kept = array("q", [0])

    def sift(self, batch: bytes) -> bytes:
        """A batch with only the wanted hearers and their frames, or nothing if there are none."""
        count = memoryview(batch)[:8].cast("q")[0]
        numbers, at, frame_end = memoryview(batch)[: 8 * count].cast("q"), 1, 8 * count
        if count > len(self._kept):
            self._kept = array("q", [0]) * (2 * count)
        kept, frames = 1, []
        while at < count:
            size, first, hearers = numbers[at], at + 2, 0
            frame_end, at = frame_end + size, first + numbers[at + 1]
            for place in range(first, at):
                if self._wanted[numbers[place] & _RADIO_MASK]:
                    self._kept[kept + 2 + hearers] = numbers[place]
                    hearers += 1
            if hearers:
                self._kept[kept], self._kept[kept + 1] = size, hearers
                kept += 2 + hearers
                frames.append(batch[frame_end - size : frame_end])
        self._kept[0] = kept
        return b"".join([memoryview(self._kept)[:kept], *frames]) if frames else b""
