"""What a replica holds and knows: its rows, its generation, and whether that could commit just now.

`replica_rows.py` and `replica.py` build on this class, and change its fields.
"""

from collections.abc import Mapping, Sequence

from skerry.ledger.closed_copies import ClosedCopy
from skerry.ledger.commits import Commits
from skerry.ledger.environment import ReplicaEnvironment
from skerry.ledger.quorum import can_commit
from skerry.ledger.replication import Replication
from skerry.ledger.storage import LedgerStorage
from skerry.ledger.task_index import TaskIndex
from skerry.model.ledger_rows import LedgerHeader, Row
from skerry.model.node_names import NodeId
from skerry.net.wire import replication as wired
from skerry.net.wire.replication import Generation


class ReplicaState:
    def __init__(self, env: ReplicaEnvironment, owner: NodeId, storage: LedgerStorage) -> None:
        self.owner = owner
        self.recovered = False  # it is a member, and has been in an established generation since it started
        self.sequencer: NodeId | None = None  # of the last generation that it installed since it started
        self.fresh_starts = 0  # how often a new volume or an evacuation has made it begin as after a restart
        self._env = env
        self.round_trips = env.wire.round_trips
        self._storage = storage
        self._commits = Commits(storage.rows)
        self._replication: Replication | None = None
        self._reply_due: dict[NodeId, float] = {}  # from the peers that have not answered the heartbeat

    @property
    def rows(self) -> Mapping[str, Row]:
        return self._storage.rows

    @property
    def task_count(self) -> int:
        return len(self.rows) - len(self.index.pages)

    @property
    def header(self) -> LedgerHeader:
        return self._storage.header

    @property
    def index(self) -> TaskIndex:
        return self._storage.index

    @property
    def committed(self) -> Mapping[str, Row]:
        return self._commits.rows

    @property
    def commits(self) -> Commits:
        return self._commits

    @property
    def committed_header(self) -> LedgerHeader:
        return self._commits.header

    @property
    def committed_upto(self) -> int:
        """Every serial and cursor of its volume up to this number is committed."""
        return self._storage.committed_upto

    @property
    def generation(self) -> Generation | None:
        return self._storage.metadata.generation

    @property
    def installed(self) -> wired.Ballot:
        """Of the generation that its rows belong to."""
        return self._storage.metadata.installed

    @property
    def status(self) -> wired.ReplicaStatus:
        return self._storage.status()

    @property
    def closed_copies(self) -> Sequence[ClosedCopy]:
        return self._storage.closed_on_disk

    @property
    def has_copy_to_take(self) -> bool:
        """This station holds rows of a closed volume that the ledger may lack."""
        return not all(copy.is_taken for copy in self._storage.closed)

    @property
    def owner_is_retired(self) -> bool:
        return self.owner in self._env.retired

    @property
    def is_member(self) -> bool:
        return self.generation is not None and self._env.me in self.generation.members

    @property
    def peers(self) -> list[NodeId]:
        """The other members that are not retired."""
        env, members = self._env, self.generation.members if self.generation else ()
        return [node for node in members if node != env.me and node not in env.retired]

    @property
    def peers_in_step(self) -> list[NodeId]:
        joined = self._replication.joined if self._replication else ()
        return [node for node in self.peers if node in joined and node not in self._env.detector.silent]

    @property
    def silent_peers(self) -> list[NodeId]:
        return [node for node in self.peers if node in self._env.detector.silent]

    @property
    def in_touch(self) -> bool:
        """Enough replicas answer for a write to be committed. It is not enough that they are heard."""
        if (generation := self.generation) is None:
            return False
        env = self._env
        if not (self._reply_due or env.detector.silent or env.retired):  # every turn asks
            return True
        late = {peer for peer, due in self._reply_due.items() if env.wire.now >= due}
        return can_commit(generation, set(generation.members) - late - env.detector.silent - env.retired)

    @property
    def indispensable_retired(self) -> set[NodeId]:
        """Retired members without which the ledger can't go on, unless an operator accepts their loss."""
        env, generation = self._env, self.generation
        if generation is None or not env.is_stranded(generation) or env.may_abandon(generation):
            return set()
        return (env.retired - env.written_off).intersection(generation.members)

    @property
    def awaited_to_move(self) -> list[NodeId]:
        """Eject stations that have yet to show that they have the plan by which it is to move."""
        env, generation = self._env, self.generation
        if generation is None or not env.leads(generation):
            return []
        wanted = env.wanted_replicas(self.owner, generation.replicas)
        return env.plan_witnesses.awaited_to_move(generation.replicas, wanted)

    @property
    def must_grow(self) -> bool:
        """It is still as a smaller site had it, so a new task would lack the protection that is promised."""
        env, generation = self._env, self.generation
        return generation is not None and env.placement.falls_short(generation.replicas, env.retired)

    @property
    def awaited_to_grow(self) -> list[NodeId]:
        """The silent stations among those that the plan puts it on."""
        return [node for node in self._env.planned_replicas(self.owner) if node in self._env.detector.silent]

    @property
    def disk_failing(self) -> bool:
        return self._storage.failing

    def has_synced(self, task: str) -> bool:
        return self._storage.has_synced(task)

    @property
    def can_write(self) -> bool:
        """As far as is known, a write would be committed."""
        return self.in_touch and not self.disk_failing and self._storage.is_writable()

    @property
    def backlog(self) -> int:
        return self._replication.backlog if self._replication else 0
