"""How a ledger finds out that it has gone back in time, when no replica is left that could tell.

A *checkpoint* is the row that a ledger committed last. Its writer has it kept by some eject stations, the
ledger's *keepers*. Each replica asks them for it when it starts. Every generation's initial state has all
that was committed before, so a state that lacks a checkpoint has lost something, and its proposer marks it.
A replica that hears of such a checkpoint later proposes a generation for that purpose. One that others
have let in does not become the sequencer until it has judged its own keepers' word.

    replicas    keepers                        a commit waits
    1 or 2      every eject station            for half of the keepers
    3 or more   three of them (`keepers.py`)   for none: they are told once a second

A replica's start waits for most of the keepers. Neither waits for those that are silent, since a task must
get its outcome though every chute is dead, except that a site of one or two stations never starts without
them. One stolen key must not stop a site, so a ledger of three or more takes two keepers' word if it has two.

The owner needs more than that, since the mirrors that let it in may have been written off, and its disk may
be too old to know. It takes office only once the three keepers that its header names have *vouched* for the
ledger: half of them know of nothing that it lacks, and most have stored its last write-off. So any later
start hears from a keeper that knows of that write-off. An operator can *waive* the silent keepers, but only
by saying what they would have said: how many stations are written off. A word for the plan does not do that.

A ledger that has gone back may only have been started on the wrong disk. Until its loss is accepted, the
keepers are told only of what a client or a robot can have acted on, so the right disk can still come back.
"""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from skerry.ledger.commits import Commits
from skerry.ledger.environment import ReplicaEnvironment
from skerry.ledger.keepers import Group, named_groups, next_names, planned_keepers
from skerry.ledger.quorum import LOST_DISKS_BORNE
from skerry.ledger.state_transfer import Snapshot
from skerry.ledger.storage import LedgerStorage, can_be_acted_on
from skerry.model.ledger_rows import EPOCH_SHIFT, KeeperNames, LedgerHeader, Row
from skerry.model.node_names import NodeId, is_mirror, name_of
from skerry.net.wire.replication import NO_BALLOT, Checkpoint, KeepCheckpoint, KeptCheckpoint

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


def has_proved_loss(header: LedgerHeader) -> bool:
    """And no operator has accepted it yet."""
    return header.undone_epoch > header.accepted_epoch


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
        self._recorded: tuple[list[Group], int] = [], 0
        self._unjudged: dict[NodeId, Checkpoint] = {}
        self._latest: Checkpoint | None = None
        self._count = self._turn = 0
        self._must_be_vouched = env.me == owner and not is_mirror(owner)  # a mirror has no tasks of its own
        self._began_intact = storage.metadata.installed != NO_BALLOT and not storage.metadata.is_restored
        self._vouched_volume: int | None = None
        self._is_waived = False  # by an operator, during the wait for the keepers that is now under way
        self.on_plan()

    def on_plan(self) -> None:
        self._planned, self._is_waived = planned_keepers(self._env.context, self._owner), False
        self.choose_keepers()

    def choose_keepers(self) -> None:
        """Call it when the generation has changed. Beside those that the header names, it deals with those
        that the plan wants, which may know more than an old header."""
        env, generation, header = self._env, self._storage.metadata.generation, self._storage.header
        replicas = generation.replicas if generation else env.planned_replicas(self._owner)
        self._is_small = len(replicas) <= LOST_DISKS_BORNE
        self._names, named = header.keepers, named_groups(env.context, self._owner, header, self._planned)
        volume = self._storage.metadata.installed.volume
        if self._must_be_vouched and (named, volume) != self._recorded:
            self._recorded, names = (named, volume), [list(map(name_of, group)) for group in named]
            env.context.recorder.event("keepers", groups=names, volume=volume)
        self._named, ejects = named, env.context.floor.eject_ids
        groups = [ejects] if self._is_small else [*named, self._planned]
        self._groups = [left for group in groups if (left := tuple(one for one in group if one in ejects))]
        everyone = sorted({eject for group in self._groups for eject in group})
        self._keepers = {eject: self._keepers.get(eject) or _Keeper() for eject in everyone}

    def on_header(self) -> None:
        if self._storage.header.keepers is not self._names:
            self.choose_keepers()

    @property
    def keepers(self) -> list[NodeId]:
        """Those that the header names. A write-off has reached at least one of them."""
        return sorted({eject for group in self._named for eject in group})

    @property
    def removed(self) -> list[NodeId]:
        """Those that the header names, and the plan has no longer."""
        return [eject for eject in self.keepers if eject not in self._keepers]

    def names_to_write(self, committed: LedgerHeader) -> KeeperNames | None:
        """For the sequencer: the next step towards the planned keepers, once most have the checkpoint."""
        names = self._storage.header.keepers
        if not self._is_vouched:
            return None
        if not names.current:
            return KeeperNames(1, self._named[0])
        if names != committed.keepers or (following := next_names(names, self._planned)) == names:
            return None
        return following if names.previous or _most(self._planned, self._is_up_to_date) else None

    def _is_up_to_date(self, eject: NodeId) -> bool:
        """It has stored the volume, and the latest checkpoint or else the last that it was sent."""
        keeper = self._keepers[eject]
        is_behind = self._latest is not None and self._latest.follows(keeper.kept)
        has_stored = not is_behind or (keeper.sent is not None and keeper.owes_since == inf)
        return keeper.has_answered and has_stored and self._knows_the_volume(eject)

    # At a start, and after a write-off.

    @property
    def awaited(self) -> list[NodeId]:
        """The keepers without whose answers no generation may be formed from disks alone."""
        if self._env.plan_witnesses.keepers_waived_by_operator:
            return []
        short = [group for group in self._groups if not _most(group, self._has_answered)]
        unheard = sorted({eject for group in short for eject in group if not self._has_answered(eject)})
        if self._is_small and self._env.plan_witnesses.has_few_hosts():
            return unheard
        return [eject for eject in unheard if not self._is_silent(self._keepers[eject])]

    def evidence(self) -> "KnownCheckpoints":
        needed = 1 if self._is_small else min(2, len(self._planned), *map(len, self._named))
        return KnownCheckpoints(tuple(self._unjudged.values()), needed)

    def suggest_a_loss(self) -> bool:
        """For a replica that works in a generation. It may only be behind, so this proves nothing."""
        if not self._unjudged:
            return False
        storage, installed = self._storage, self._storage.metadata.installed
        self._unjudged = {
            eject: one
            for eject, one in self._unjudged.items()
            if one.ballot != installed and missing_from([one], storage.header, storage.rows, installed.volume)
        }
        return len(self._unjudged) >= self.evidence().needed

    @property
    def yet_to_vouch(self) -> list[NodeId]:
        """The keepers for which the owner waits, before it takes office or answers."""
        if self._is_vouched:
            return []
        short = [group for group in self._named if not self._has_vouched(group)]
        lacking = {
            eject
            for group in short
            for eject in group
            if not (self._knows_no_better(eject) and self._knows_the_volume(eject))
        }
        return sorted(lacking) or self.keepers

    def waive(self) -> None:
        """An operator's word stands in for the keepers in this wait, and in no later one."""
        self._is_waived = True

    def on_install(self, volume: int) -> None:
        """Call it before the storage installs a generation. A new volume begins a new wait."""
        installed = self._storage.metadata.installed
        self._is_waived &= installed == NO_BALLOT or installed.volume == volume

    def count_vouchers(self) -> None:
        """For a replica that works in a generation."""
        if not self._is_vouched and not self.suggest_a_loss() and all(map(self._has_vouched, self._named)):
            self._vouched_volume = self._storage.metadata.installed.volume

    @property
    def _is_vouched(self) -> bool:
        return not self._must_be_vouched or self._vouched_volume == self._storage.metadata.installed.volume

    def _has_vouched(self, group: Group) -> bool:
        is_stored = self._is_waived or _most(group, self._knows_the_volume)
        is_heard = 2 * sum(map(self._knows_no_better, group)) >= len(group)
        return is_stored and (is_heard or self._can_do_without_the_removed(group))

    def _can_do_without_the_removed(self, group: Group) -> bool:
        """Every station that has made a write-off would tell of it, and so would this station's own disk."""
        left = [eject for eject in group if eject in self._keepers]
        has_heard_all = self._began_intact and self._env.in_service() <= self._env.told_by
        return bool(left) and all(map(self._knows_no_better, left)) and has_heard_all

    def _knows_no_better(self, eject: NodeId) -> bool:
        """An operator stands in only for a keeper that is silent, or that the plan has removed."""
        if self._has_answered(eject):
            return eject not in self._unjudged
        return self._is_waived and (eject not in self._keepers or self._is_silent(self._keepers[eject]))

    def _knows_the_volume(self, eject: NodeId) -> bool:
        """By its last answer, which may be from before this replica's start."""
        metadata = self._storage.metadata
        if not metadata.installed.volume:
            return True
        if not self._has_answered(eject):
            return eject in metadata.seal_keepers
        kept = self._keepers[eject].kept
        return kept is not None and kept.ballot.volume >= metadata.installed.volume

    def _has_answered(self, eject: NodeId) -> bool:
        return eject in self._keepers and self._keepers[eject].has_answered

    # At a commit.

    def begin(self, initial: Snapshot) -> None:
        """A generation is established. The last commit before it may have reached no keeper."""
        if row := max(filter(self._matters, initial.rows.values()), key=_number, default=None):
            self._offer(row, _number(row) >> EPOCH_SHIFT, _number(row), 0, initial.header.drain_version)
        elif self._storage.metadata.installed.volume:
            self._offer(None, 0, 0, 0, 0)

    def add(self, row: Row | None, commits: Commits) -> Checkpoint | None:
        """A quorum holds this row, or else the header. Only their clocks order two replicas' commits."""
        if row and not self._matters(row):
            return None
        self._count = max(self._count + 1, int(self._env.context.wall() * 1000))
        header = commits.header if row else self._storage.header
        highest_number = max(commits.highest_number, _number(row) if row else 0)
        return self._offer(row, self._storage.header.epoch, highest_number, self._count, header.drain_version)

    def _matters(self, row: Row) -> bool:
        return not has_proved_loss(self._storage.header) or can_be_acted_on(row)

    def holds_back(self, checkpoint: Checkpoint) -> bool:
        """Whether its row must not count as committed yet."""
        if not self._is_small:
            return False
        behind = [keeper for keeper in self._keepers.values() if checkpoint.follows(keeper.kept)]
        return 2 * len(behind) > len(self._keepers) and not all(map(self._is_silent, behind))

    def _offer(self, row: Row | None, epoch: int, number: int, count: int, drain_version: int) -> Checkpoint:
        ballot, unsalted = self._storage.metadata.installed, row and replace(row, salt=b"")
        if ballot.volume:  # the written-off must not take it for part of a loss that they have accepted
            epoch = max(epoch, self._storage.header.volume_epoch + 1)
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
                self._unjudged[eject] = kept
            if kept.follows(keeper.kept):
                keeper.kept = kept
        keeper.has_answered, keeper.incarnation = True, incarnation
        if not (keeper.sent and keeper.sent.follows(kept)):
            keeper.owes_since = inf
        if self._must_be_vouched and self._storage.metadata.installed.volume:
            known = filter(self._knows_the_volume, (*self.keepers, *self._planned))
            self._storage.note_seal_keepers(frozenset(known))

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
            repeat_s = self._env.wire.round_trips.repeat_s(owed_s := keeper.sent_at - keeper.owes_since)
            if keeper.has_answered and self._is_vouched and not self._is_small:  # nothing waits for it
                repeat_s = max(self._env.wire.chute_round_trips.repeat_s(), min(2 * owed_s, _TELL_EVERY_S))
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
class KnownCheckpoints:
    """The checkpoints that a proposer knew of before anybody promised, and how many prove a loss."""

    checkpoints: tuple[Checkpoint, ...] = ()
    needed: int = 1

    def lost_epoch(self, header: LedgerHeader, rows: Mapping[str, Row], volume: int) -> int:
        """The last epoch of the history that this state has lost, or 0."""
        missing = missing_from(self.checkpoints, header, rows, volume)
        return max((one.epoch for one in missing), default=0) if len(missing) >= self.needed else 0


def _most(group: Group, holds: Callable[[NodeId], bool]) -> bool:
    return 2 * sum(map(holds, group)) > len(group)


def _number(row: Row) -> int:
    return max(row.serial, row.end.cursor)
