"""Whether an induct station is fit to serve, and if not, why: the words of its 503s and of its health."""

from collections.abc import Mapping

from skerry.induct.config import InductConfig
from skerry.induct.roles.ledger_roles import HeldLedger, Primary, TakingOver
from skerry.induct.roles.pause_fence import PauseFence
from skerry.induct.roles.quorum_read import GAP
from skerry.induct.service.service_registry import ServiceRegistry
from skerry.ledger.forgotten_tasks import share_until_forgetting
from skerry.ledger.local_replicas import LocalReplicas
from skerry.ledger.replica import Replica
from skerry.ledger.zones import zones_that_stop
from skerry.model.ledger_rows import Row, ServiceMode
from skerry.model.node_names import NodeId, in_words, is_mirror, name_of
from skerry.model.ports import Belt, Disk
from skerry.model.requests import DRAINED, Health, LedgerHealth, Protection
from skerry.model.write_behind import BELT_FILE_FAILING, DISK_FAILING
from skerry.net.wire.replication import Generation

RETIRED = "this station has been retired; its mirrors answer for its tasks"

_MUST_GROW = "no task is saved until the ledger has moved to the stations that the plan gives it"
_MAY_HAVE_MOVED = (
    "too many disks of the ledger are copies, so tasks may be missing. If they are backups, run "
    "`skerry accept-loss {0}`. If the stations were stopped and their files only moved, run "
    "`skerry moved {0}`"
)
_LOOKING = "looking for this station's ledger: waiting for"


class Readiness:
    """Reads the station's other parts, and has no state of its own."""

    def __init__(
        self,
        own: HeldLedger,
        held: Mapping[NodeId, HeldLedger],
        ledgers: LocalReplicas,
        registry: ServiceRegistry,
        fence: PauseFence,
        disk: Disk,
        belt: Belt,
        config: InductConfig,
    ) -> None:
        self._me = own.ledger.owner
        self._own = own
        self._held = held
        self._ledgers = ledgers
        self._registry = registry
        self._fence = fence
        self._disk = disk
        self._belt = belt
        self._config = config

    @property
    def retired(self) -> bool:
        return self._me in self._registry.retired

    @property
    def drained(self) -> bool:
        if version := self._own.ledger.header.drain_version:
            return version % 2 == 1
        return self._registry.about(self._me).service is ServiceMode.DRAINED  # from a disk of an older format

    @property
    def serving(self) -> bool:
        """Not while its ledger has yet to take its closed copy, which may hold what it has told of."""
        if self._own.intake is None or not self._ledgers.has_caught_up():
            return False
        return not (
            self._fence.up or self._ledgers.is_listening or self.retired or self._own.ledger.has_copy_to_take
        )

    def obstacle(self) -> str | None:
        """Why a station that is serving can't save a new task, if it can't."""
        ledger = self._own.ledger
        if _lacks_tasks(ledger):
            return _MAY_HAVE_MOVED.format(name_of(self._me)) if ledger.header.may_have_been_moved else GAP
        if self.drained:
            return DRAINED
        if ledger.task_count >= self._config.rows_max:
            return "the ledger is at its bound"
        if ledger.disk_failing or not ledger.in_touch:
            return self.trouble(self._own)
        return DISK_FAILING if self._belt.fault() == BELT_FILE_FAILING else None

    def trouble(self, held: HeldLedger) -> str:
        """Why a request about this ledger could not be answered."""
        ledger = held.ledger
        if self.retired:
            return RETIRED
        if ledger.disk_failing or not self._disk.is_writable():
            return DISK_FAILING
        if ejects := self._ledgers.awaited_to_start:
            return (
                "on one or two hosts, most of the eject stations must confirm the plan: waiting for "
                f"{in_words(ejects)}. Start them. If you can't, or their disks are new, "
                "POST /v1/station/confirm-plan?version=N, where N is the version of the site's newest plan"
            )
        if ejects := ledger.awaited_keepers:
            return _awaits_checkpoint(ejects, ledger.removed_keepers)
        if held is not self._own and not ledger.is_member:
            return f"catching up: the ledger of {name_of(ledger.owner)} is on its way here"
        if ledger.generation is None:
            if awaited := in_words(self._ledgers.awaited):
                return f"{_LOOKING} {awaited}. Start them, or retire any that is gone for good"
            return f"{_LOOKING} its mirrors"
        silent = in_words(ledger.silent_peers or self._ledgers.awaited)
        if missed := ledger.indispensable_retired:
            return (
                f"too few replicas of the ledger are left without {in_words(missed)}. "
                + (f"Start {silent}, which may hold a newer copy. " if silent else "")
                + "If the ledger has not moved on, `skerry retire --accept-loss` lets it go on without them"
            )
        if not ledger.recovered or self._ledgers.is_listening:
            return f"catching up: waiting for {silent or 'the other replicas'}"
        if held is self._own and self._fence.up:
            return "woken from a pause: waiting for the mirrors"
        if ledger.in_touch and (ejects := ledger.keepers_yet_to_vouch):
            return _awaits_checkpoint(ejects, ledger.removed_keepers)
        if held is self._own and ledger.has_copy_to_take and ledger.in_touch:
            return "catching up: taking back what this station saved before the write-off"
        if held is self._own and ledger.must_grow and ledger.in_touch:
            return _why_it_has_not_grown(ledger)
        if held is self._own and ledger.in_touch and not self._ledgers.has_caught_up():
            return "catching up: waiting for the mirrors to pass on the drains and retirements"
        whom = f": waiting for {silent}" if silent else ""
        return f"too few replicas of the ledger have answered in time{whom}"

    def health(self) -> Health:
        own, ledger = self._own, self._own.ledger
        protection, lacks = self._protection(ledger)
        if protection is not Protection.DEGRADED and (unaware := self._ledgers.unaware_of_its_start):
            why = f"it has yet to learn whether it is a mirror of {in_words(unaware)}"
            protection, lacks = Protection.DEGRADED, "; ".join(filter(None, (why, lacks)))
        obstacle = self.obstacle() if self.serving else self.trouble(own)
        if not obstacle and ledger.must_grow:  # `lacks` names the eject stations
            obstacle = _MUST_GROW if ledger.awaited_to_move else _why_it_has_not_grown(ledger)
        # An idle ledger makes no write that could fail, and a drained station is still a mirror.
        if obstacle in (None, DRAINED) and not self._disk.is_writable():
            obstacle = DISK_FAILING
        rows, knows_rows = self._tracked_rows(own), self.serving or self.retired
        carried = sum(row.picked or own.is_out_of_date(row.task) for row in rows)
        with_inherited = (row for held in self._held.values() for row in self._tracked_rows(held))
        inherited = (
            row for held in self._held.values() if held is not own for row in self._tracked_rows(held)
        )
        trackers = (held.overdue_tracker for held in self._held.values())
        phase = "lost" if _lacks_tasks(ledger) else "serving" if self.serving else "catching_up"
        return Health(
            ready=not obstacle,
            phase="retired" if self.retired else phase,
            detail=RETIRED if self.retired else "; ".join(filter(None, (obstacle, lacks))),
            protection=protection,
            drained=self.drained,
            epoch=own.role.sequencer.epoch if isinstance(own.role, Primary | TakingOver) else 0,
            waiting=len(rows) - carried if knows_rows else None,
            carried=carried + sum(row.picked for row in inherited) if knows_rows else None,
            overdue=sum(row.carrier_status.overdue for row in with_inherited),
            held_up=sum(one.held_up for one in trackers if one and not self.retired),
            at_risk=sum(
                held.outlook(row).at_risk
                for held in self._held.values()
                for row in self._tracked_rows(held)
                if row.terms.cutoff is not None
            ),
            unfetched=own.unfetched,
            blocked=own.blocked,
            fault=own.fault,
            stand_stop=None if self.retired else own.stand_stop,
            mirrors=tuple(ledger.peers),
            mirrors_in_step=len(self._in_step(ledger)),
            ledgers=tuple(
                self._ledger_health(held, held.generation)
                for _, held in sorted(self._ledgers.replicas.items())
                if held.generation and held.is_member
            ),
            retired=tuple(sorted(self._registry.retired)),
            written_off=tuple(sorted(self._registry.written_off)),
            needs_zones=self._needed_zones(ledger),
            gets_undated=own.gets_undated,
            forgetting=share_until_forgetting(ledger),
        )

    def _ledger_health(self, ledger: Replica, generation: Generation) -> LedgerHealth:
        knows = ledger.recovered and generation.replicas[0] == self._me and not generation.previous
        return LedgerHealth(
            induct=ledger.owner,
            replicas=generation.replicas,
            protection=self._protection(ledger)[0],
            has_gap=_lacks_tasks(ledger),
            loss_accepted_at=ledger.header.accepted_at_ms / 1000 or None,
            in_step=(self._me, *self._in_step(ledger)) if knows else (),
            keepers=tuple(ledger.keepers),
        )

    def _needed_zones(self, ledger: Replica) -> tuple[str, ...]:
        replicas = ledger.generation.replicas if ledger.generation and self.serving else ()
        out = set(replicas) - {self._me, *ledger.peers_in_step}
        return tuple(zones_that_stop(self._me, replicas, self._ledgers.placement.zones, out))

    def _tracked_rows(self, held: HeldLedger) -> list[Row]:
        """The open rows of a ledger whose primary this station is: its own, or a retired station's."""
        return [] if held.overdue_tracker is None or self.retired else held.overdue_tracker.open_rows()

    def _in_step(self, ledger: Replica) -> list[NodeId]:
        """A new disk has to catch up with the drains and retirements too, before the next is replaced."""
        return [peer for peer in ledger.peers_in_step if self._registry.is_in_step(peer)]

    def _protection(self, ledger: Replica) -> tuple[Protection, str]:
        """And what is lacking, in words."""
        if (generation := ledger.generation) is None:
            return Protection.DEGRADED, ""
        lacks = self._ledgers.placement.shortfall(ledger.owner, generation.replicas)
        behind = set(generation.members) - {self._me, *self._in_step(ledger)}
        if ejects := ledger.awaited_to_move:
            why = f"the ledger moves once eject stations have the plan: start or remove {in_words(ejects)}"
            lacks = "; ".join(filter(None, (why, lacks)))
        if behind or generation.previous or not ledger.recovered:
            why = f"replicas that are not in step: {in_words(behind)}" if behind else "the ledger is moving"
            return Protection.DEGRADED, "; ".join(filter(None, (why if ledger.recovered else "", lacks)))
        if ejects:
            return Protection.DEGRADED, lacks
        if len(generation.replicas) == 1:
            return Protection.NONE, lacks
        return Protection.REDUCED if lacks else Protection.FULL, lacks


def _awaits_checkpoint(ejects: list[NodeId], removed: list[NodeId]) -> str:
    remedy = "Start them, or mend their wire or disks"
    if removed:
        remedy = f"The plan has removed {in_words(removed)}, so start every other keeper and induct station"
    return (
        f"catching up: waiting for the ledger's checkpoint from its keepers, {in_words(ejects)}. {remedy}. "
        "If you can't, state the site's write-offs, as 'Confirm a plan' in the runbook says"
    )


def _lacks_tasks(ledger: Replica) -> bool:
    """A mirror's own ledger never had any."""
    return ledger.header.has_gap and not is_mirror(ledger.owner)


def _why_it_has_not_grown(ledger: Replica) -> str:
    if ejects := ledger.awaited_to_move:
        return f"{_MUST_GROW}. Eject stations must have the plan first: start or remove {in_words(ejects)}"
    if silent := ledger.awaited_to_grow:
        return f"{_MUST_GROW}: start or retire {in_words(silent)}"
    return _MUST_GROW
