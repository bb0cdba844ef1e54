"""How a ledger finds out that it has gone back in time, when no replica is left that could tell.

A *checkpoint* is the row that a ledger committed last. Its writer has it kept by some eject stations, the
ledger's *keepers*. Each replica asks them for it when it starts. Every generation's initial state has all
that was committed before, so a state that lacks a checkpoint has lost something, and its proposer marks it.
A replica that hears of such a checkpoint later proposes a generation for that purpose. One that others
have let in does not become the sequencer until it has judged its own keepers' word.

    replicas    keepers              a commit waits
    1 or 2      every eject station  for half of the keepers
    3 or more   three of them        for none: they are told once a second

A start waits for most of the keepers. Neither waits for those that are silent, since a task must get its
outcome though every chute is dead, except that a site of one or two stations never starts without them. One
stolen key must not stop a site, so a ledger of three or more takes two keepers' word, if it has two.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from skerry.ledger.commits import Commits
from skerry.ledger.environment import ReplicaEnvironment
from skerry.ledger.quorum import LOST_DISKS_BORNE
from skerry.ledger.state_transfer import Snapshot
from skerry.ledger.storage import LedgerStorage
from skerry.model.ledger_rows import EPOCH_SHIFT, LedgerHeader, Row
from skerry.model.node_names import NodeId, number_of
from skerry.net.wire.replication import Checkpoint, KeepCheckpoint, KeptCheckpoint

_KEEPERS = 3
_TELL_EVERY_S = 1.0
_ASK_THE_SILENT_S = 1.0
_EPOCH_MAX = 1 << 20  # no ledger starts so often, and a forged epoch must not use up its numbers


@dataclass(slots=True)
class _Keeper:
    has_answered: bool = False  # it is told nothing before that, or its evidence would be overwritten
    incarnation: int = 0  # in which it last answered
    kept: Checkpoint | None = None
    sent: Checkpoint | None = None
    sent_at: float = -inf
    owes_since: float = inf


def missing_from(
    checkpoints: Iterable[Checkpoint], header: LedgerHeader, rows: Mapping[str, Row], volume: int
) -> list[Checkpoint]:
    """Those that this state lacks, unless it has admitted that already, or they are a sealed volume's.

    It lacks any of a later volume: its replicas have been written off, or have forgotten a write-off.
    """

    def is_missing(row: Row | None) -> bool:
        if row is None:
            return False
        found = rows.get(row.task)
        return found.join(row) != found if found else row.position >= header.horizon

    admitted = max(header.undone_epoch, min(header.accepted_epoch, header.doubt_epoch))
    return [
        one
        for one in checkpoints
        if admitted < one.epoch
        and header.sealed <= one.ballot.volume
        and (one.ballot.volume > volume or one.drain_version > header.drain_version or is_missing(one.row))
    ]


class Checkpoints:
    """One replica's dealings with its ledger's keepers."""

    def __init__(self, env: ReplicaEnvironment, owner: NodeId, storage: LedgerStorage) -> None:
        self._env = env
        self._owner = owner
        self._storage = storage
        self._keepers: dict[NodeId, _Keeper] = {}
        self._unjudged: list[Checkpoint] = []
        self._latest: Checkpoint | None = None
        self._count = self._turn = 0
        self.choose_keepers()

    def choose_keepers(self) -> None:
        """Call it when the plan or the generation has changed."""
        env, generation = self._env, self._storage.metadata.generation
        replicas = generation.replicas if generation else env.planned_replicas(self._owner)
        self._is_small = len(replicas) <= LOST_DISKS_BORNE
        ejects = sorted(env.context.floor.eject_ids)
        if len(ejects) > _KEEPERS and not self._is_small:  # the ledgers on one station share most of theirs
            ejects = [ejects[(number_of(self._owner) + turn) % len(ejects)] for turn in range(_KEEPERS)]
        self._keepers = {eject: self._keepers.get(eject) or _Keeper() for eject in ejects}

    @property
    def keepers(self) -> list[NodeId]:
        return list(self._keepers)

    # At a start.

    @property
    def awaited(self) -> list[NodeId]:
        """The keepers without whose answers no generation may be formed from disks alone."""
        unheard = [eject for eject, keeper in self._keepers.items() if not keeper.has_answered]
        if 2 * len(unheard) < len(self._keepers) or self._env.plan_witnesses.confirmed_by_operator:
            return []
        if self._is_small and self._env.plan_witnesses.are_needed():
            return unheard
        return [eject for eject in unheard if not self._is_silent(self._keepers[eject])]

    def evidence(self) -> "Evidence":
        return Evidence(tuple(self._unjudged), 1 if self._is_small else min(2, len(self._keepers)))

    def suggest_a_loss(self) -> bool:
        """For a replica that works in a generation. It may only be behind, so this proves nothing."""
        if not self._unjudged:
            return False
        storage, installed = self._storage, self._storage.metadata.installed
        others = (one for one in self._unjudged if one.ballot != installed)
        self._unjudged = missing_from(others, storage.header, storage.rows, installed.volume)
        return len(self._unjudged) >= self.evidence().needed

    @property
    def yet_to_vouch(self) -> list[NodeId]:
        """The keepers for which an owner on a new disk waits, before it takes office or answers.

        Its old disk may have known that the mirrors which have let it in are written off.
        """
        if not self._storage.metadata.is_unvouched:
            return []
        return [eject for eject, keeper in self._keepers.items() if not keeper.has_answered] or self.keepers

    def count_vouchers(self) -> None:
        """Half of the keepers have to know of nothing that the replica lacks.

        An operator stands in only for the silent, since the plan may have been confirmed long before.
        """
        if self._storage.metadata.is_unvouched and not self.suggest_a_loss():
            is_confirmed, keepers = self._env.plan_witnesses.confirmed_by_operator, self._keepers.values()
            settled = sum(one.has_answered or (is_confirmed and self._is_silent(one)) for one in keepers)
            if 2 * (settled - len(self._unjudged)) >= len(keepers):
                self._storage.note_vouched()

    # At a commit.

    def begin(self, initial: Snapshot) -> None:
        """A generation is established. The last commit before it may have reached no keeper."""
        if row := max(initial.rows.values(), key=_number, default=None):
            self._offer(row, _number(row) >> EPOCH_SHIFT, _number(row), 0, initial.header.drain_version)
        elif initial.header.sealed:
            self._offer(None, 0, 0, 0, 0)

    @property
    def unaware_of_seal(self) -> list[NodeId]:
        """The keepers, if none has stored the new volume. They would then let the written-off say 404."""
        volume = self._storage.metadata.installed.volume
        if not (volume and self._storage.header.sealed) or self._env.plan_witnesses.confirmed_by_operator:
            return []
        return [] if any(map(self._knows_the_volume, self._keepers)) else self.keepers

    def _knows_the_volume(self, eject: NodeId) -> bool:
        """By its last answer, which may be from before this replica's start."""
        keeper, metadata = self._keepers[eject], self._storage.metadata
        if not keeper.has_answered:
            return eject in metadata.seal_keepers
        return keeper.kept is not None and keeper.kept.ballot.volume >= metadata.installed.volume

    def add(self, row: Row | None, commits: Commits) -> Checkpoint:
        """A quorum holds this row, or else the header. Only their clocks order two replicas' commits."""
        self._count = max(self._count + 1, int(self._env.context.wall() * 1000))
        header = commits.header if row else self._storage.header
        highest_number = max(commits.highest_number, _number(row) if row else 0)
        return self._offer(row, self._storage.header.epoch, highest_number, self._count, header.drain_version)

    def holds_back(self, checkpoint: Checkpoint) -> bool:
        """Whether its row must not count as committed yet."""
        if not self._is_small:
            return False
        behind = [keeper for keeper in self._keepers.values() if checkpoint.follows(keeper.kept)]
        return 2 * len(behind) > len(self._keepers) and not all(map(self._is_silent, behind))

    def _offer(self, row: Row | None, epoch: int, number: int, count: int, drain_version: int) -> Checkpoint:
        ballot, unsalted = self._storage.metadata.installed, row and replace(row, salt=b"")
        checkpoint = Checkpoint(epoch, number, ballot, count, unsalted, drain_version, self._next_turn())
        if checkpoint.follows(self._latest):
            self._latest = checkpoint
        return checkpoint

    def _next_turn(self) -> int:
        """High enough to replace every kept checkpoint that has nothing more to tell."""
        storage, volume = self._storage, self._storage.metadata.installed.volume
        for kept in filter(None, (keeper.kept for keeper in self._keepers.values())):
            turn = kept.turn + (kept.ballot.volume > volume and not storage.header.is_undone)
            if turn > self._turn and not missing_from([kept], storage.header, storage.rows, volume):
                self._turn = turn
        return self._turn

    # On the wire.

    def on_heard(self, eject: NodeId, incarnation: int) -> bool:
        """True if it has to be told again, since it has restarted and may have lost its disk."""
        if (keeper := self._keepers.get(eject)) and keeper.kept and keeper.incarnation != incarnation:
            keeper.kept = None
            return True
        return False

    def on_kept(self, eject: NodeId, incarnation: int, answer: KeptCheckpoint) -> None:
        if (keeper := self._keepers.get(eject)) is None or answer.asker != self._env.wire.incarnation:
            return
        if (kept := answer.checkpoint) and max(kept.epoch, kept.turn) <= _EPOCH_MAX:
            if not keeper.has_answered:
                self._unjudged.append(kept)
            if kept.follows(keeper.kept):
                keeper.kept = kept
        keeper.has_answered, keeper.incarnation = True, incarnation
        if not (keeper.sent and keeper.sent.follows(kept)):
            keeper.owes_since = inf
        if self._storage.header.sealed:
            self._storage.note_seal_keepers(frozenset(filter(self._knows_the_volume, self._keepers)))

    def step(self, now: float) -> float:
        wake = inf
        for eject, keeper in self._keepers.items():
            if now >= self._due(keeper):
                keeper.sent = self._latest if keeper.has_answered else None
                keeper.sent_at, keeper.owes_since = now, min(keeper.owes_since, now)
                self._env.wire.send(eject, KeepCheckpoint(self._owner, keeper.sent))
            wake = min(wake, self._due(keeper))
        return wake

    def _due(self, keeper: _Keeper) -> float:
        if keeper.owes_since < inf:
            repeat_s = self._env.wire.round_trips.repeat_s(keeper.sent_at - keeper.owes_since)
            is_given_up = self._is_silent(keeper) and not self._is_small
            return keeper.sent_at + max(repeat_s, _ASK_THE_SILENT_S * is_given_up)
        if not keeper.has_answered:
            return -inf
        if not (self._latest and self._latest.follows(keeper.kept)):
            return inf
        return -inf if self.holds_back(self._latest) else keeper.sent_at + _TELL_EVERY_S

    def _is_silent(self, keeper: _Keeper) -> bool:
        return self._env.wire.now >= keeper.owes_since + self._env.detector.silent_s


@dataclass(frozen=True, slots=True)
class Evidence:
    """The checkpoints that a proposer knew of before anybody promised, and how many prove a loss."""

    checkpoints: tuple[Checkpoint, ...] = ()
    needed: int = 1

    def lost_epoch(self, header: LedgerHeader, rows: Mapping[str, Row], volume: int) -> int:
        """The last epoch of the history that this state has lost, or 0."""
        missing = missing_from(self.checkpoints, header, rows, volume)
        return max((one.epoch for one in missing), default=0) if len(missing) >= self.needed else 0


def _number(row: Row) -> int:
    return max(row.serial, row.end.cursor)
