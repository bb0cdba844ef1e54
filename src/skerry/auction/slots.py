"""An induct station's slots: the records of the claim table that it alone can fill and empty.

A *slot* is a numbered record that holds one waiting parcel. Only the station raises a slot's version. If it
hears of a version that it didn't make, that is from before a restart. It then gives up its slots and begins a
new *epoch*, a number that outranks all its earlier records. If that keeps happening, there is a second live
copy of the station, and it waits longer each time.

This class only keeps the books. Its caller publishes the records that it returns.
"""

from collections.abc import Iterator
from math import inf

from skerry.auction.consensus.claim import LAST_COUNT, SLOTS, Claim
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import Recorder

_INCARNATIONS_APART = 8
"""An incarnation keeps to epochs that leave the same remainder as its ledger's. Otherwise the next one, which
knows nothing of them, could begin in one of them and give its task keys to other parcels."""
_LONGEST_EPOCH_GAP_S = 30.0
_SPARE_EPOCHS = 1024


class Slots:
    def __init__(self, me: NodeId, recorder: Recorder) -> None:
        self.epoch = 0
        self.records: list[Claim] = []
        """What the station last wrote in each slot. Empty while it has no epoch."""
        self.listed: dict[str, Claim] = {}
        """The same, by task, for the slots that are filled."""
        self.any_emptied = False
        self.next_epoch_at = inf
        """When to begin a new epoch, after this one was given up."""
        self._me = me
        self._recorder = recorder
        self._overtaken_at = -inf
        self._epoch_gap_s = 0.0

    @property
    def is_short_of_versions(self) -> bool:
        return any(record.slot_version >= LAST_COUNT - SLOTS for record in self.records)

    @property
    def is_short_of_epochs(self) -> bool:
        return self.epoch > LAST_COUNT - _SPARE_EPOCHS

    def begin_epoch(self, ledger_epoch: int, known_epoch: int) -> Claim | None:
        """Returns an empty slot, by which the fleet hears that `known_epoch` is over, if an epoch is left."""
        least = max(min(ledger_epoch, LAST_COUNT // 2), known_epoch + 1)
        self.epoch = min(LAST_COUNT, least + (ledger_epoch - least) % _INCARNATIONS_APART)
        self.give_up(until=inf)
        return self._write(Claim(self._me, 0, self.epoch, 0)) if least <= LAST_COUNT else None

    def give_up(self, *, until: float) -> None:
        self.records, self.listed, self.any_emptied, self.next_epoch_at = [], {}, False, until

    def is_foreign(self, claim: Claim) -> bool:
        """Whether a record outranks what the station has written, though it is in the station's name."""
        if claim.induct != self._me:
            return False
        if claim.epoch != self.epoch or claim.slot >= len(self.records):
            return claim.epoch >= self.epoch
        mine = self.records[claim.slot]
        return claim.slot_version >= mine.slot_version and claim.unclaimed() != mine

    def on_overtaken(self, now: float) -> None:
        self._recorder.count("auction_epoch_overtaken")
        if now > self._overtaken_at + 3 * _LONGEST_EPOCH_GAP_S:
            self._epoch_gap_s = 0.0
        elif self._epoch_gap_s < _LONGEST_EPOCH_GAP_S <= 2 * self._epoch_gap_s + 0.1:
            self._recorder.event("second_copy_on_radio", remedy="stop the other process that has this name")
        self.give_up(until=now + self._epoch_gap_s)
        self._overtaken_at, self._epoch_gap_s = now, min(_LONGEST_EPOCH_GAP_S, 2 * self._epoch_gap_s + 0.1)

    def free(self) -> Iterator[Claim]:
        """The empty slots, lowest first."""
        used = len(self.records)
        yield from [record for record in self.records if record.eject == NOBODY]
        yield from (Claim(self._me, slot, self.epoch, 0) for slot in range(used, SLOTS) if used)

    def fill(self, slot: Claim, task: str, eject: NodeId, rank: int, requires: int) -> Claim:
        record = slot._replace(slot_version=slot.slot_version + 1, eject=eject, rank=rank, requires=requires)
        self.listed[task] = record
        self._recorder.task_key(record.task_key, task)
        return self._write(record)

    def empty(self, task: str) -> Claim:
        listed, self.any_emptied = self.listed.pop(task), True
        return self._write(Claim(self._me, listed.slot, listed.epoch, listed.slot_version + 1))

    def _write(self, record: Claim) -> Claim:
        assert record.epoch == self.epoch and record.slot <= len(self.records), "slots are taken in order"
        self.records[record.slot : record.slot + 1] = [record]
        return record
