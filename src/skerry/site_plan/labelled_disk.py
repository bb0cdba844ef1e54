"""A disk that says whose it is, and holds the plan under which it was written.

The label is committed no later than the first entry, and a plan no later than the first entry that is written
under it. So whatever a node finds on its disk, even on an old one, names only stations that its plan knows.
A disk of an earlier release is migrated as it opens, in the same commit as its new label (`migration/`).

The label also has the highest protocol level under which the disk was written. An earlier release may open
the disk as long as it knows that level, whichever release has had it meanwhile (`model/formats.py`).
"""

from collections.abc import Mapping
from contextlib import AbstractContextManager, nullcontext, suppress

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from skerry import __version__, migration
from skerry.model.errors import BadInput, MustStop
from skerry.model.formats import FORMAT, check_level
from skerry.model.node_names import Kind, NodeId, kind_of, name_of
from skerry.model.ports import DISK_LOST, DISK_NEW, Disk, DiskError
from skerry.site_plan.rivals import RIVAL_REMEDY
from skerry.site_plan.signed_plan import SignedPlan
from skerry.site_plan.succession import check_acceptable, needs_restart

_LABEL_KEY = "site/label"
_PLAN_KEY = "site/plan"
_BALLOT_KEYS = ("site/promised", "site/accepted")


class PlanChanged(Exception):
    """Ends the incarnation of a node that can't adopt this plan in place. Its driver starts the next one."""

    def __init__(self, plan: SignedPlan) -> None:
        self.plan = plan


class _Label(Struct, frozen=True):
    format: int
    site: str
    node: NodeId
    holds: str  # "state", or which piece of hardware it stands in for
    steps: int = 0  # of the migration, that its entries have had
    release: str = ""  # the last that has opened it
    protocol_level: int = 1

    @property
    def newness(self) -> tuple[int, int]:
        return self.format, self.steps


class LabelledDisk:
    """A `Disk` that refuses to open for any other site, node or purpose. Its user sees no extra entries."""

    def __init__(
        self,
        disk: Disk,
        site: str,
        node: NodeId,
        holds: str = "state",
        lost: bool = False,
        state: "LabelledDisk | None" = None,
        known: SignedPlan | None = None,
    ) -> None:
        """`lost` says that a disk which is still empty takes the place of another. `state` is the
        node's state disk, from which the migration of its belt or deck may read. `known` is a plan of
        this site that has been read already, which saves a second copy if the disk has the same."""
        self.site = site
        self._disk, self._state = disk, state
        self.lock: AbstractContextManager[object] = nullcontext()
        """A driver that commits from a second thread puts a re-entrant lock here."""
        self._unwritten: dict[str, bytes | None] = {}
        label, stored = _Label(FORMAT, site, node, holds, len(migration.STEPS), __version__), disk.load()
        found = _checked_label(stored.get(_LABEL_KEY, b""), label) if stored else None
        self._label = label = replace(label, protocol_level=found.protocol_level) if found else label
        self.plan: SignedPlan | None = None
        if (data := stored.get(_PLAN_KEY)) is not None:
            self.plan = known if known and known.data == data else SignedPlan.read(data, site)
        if found is None:
            self._unwritten = {DISK_LOST: b""} if lost else {}
            if kind_of(node) is Kind.EJECT and holds == "state":
                self._unwritten[DISK_NEW] = b""
            self._write(_LABEL_KEY, msgpack.encode(label))
        elif found != label:
            self._unwritten = migration.migrate(
                stored, node, holds, found.steps, state.load() if state else None
            )
            stored = _with_changes(stored, self._unwritten)
            self._write(_LABEL_KEY, msgpack.encode(label))
        self.ballots = [stored.get(key, b"") for key in _BALLOT_KEYS]

    def keep(self, plan: SignedPlan) -> None:
        if self.plan is None or self.plan.digest != plan.digest:
            self.plan = plan
            self._write(_PLAN_KEY, plan.data)

    def keep_ballots(self, promised: bytes, accepted: bytes) -> None:
        """Unlike a plan, a vote must not be acted on before it is on the disk. So this raises `DiskError`."""
        self.commit(dict(zip(_BALLOT_KEYS, (promised, accepted), strict=True)))
        self.ballots = [promised, accepted]

    def load(self) -> Mapping[str, bytes]:
        own = (_LABEL_KEY, _PLAN_KEY, *_BALLOT_KEYS)
        stored = _with_changes(self._disk.load(), self._unwritten)
        return {key: value for key, value in stored.items() if key not in own}

    def commit(self, changes: Mapping[str, bytes | None]) -> None:
        with self.lock:
            signed = (self._state or self).plan  # a belt or a deck goes by its node's
            if signed and signed.plan.protocol_level > self._label.protocol_level:
                self._label = replace(self._label, protocol_level=signed.plan.protocol_level)
                self._unwritten[_LABEL_KEY] = msgpack.encode(self._label)
            self._disk.commit({**self._unwritten, **changes} if self._unwritten else changes)
            self._unwritten = {}

    def is_writable(self) -> bool:
        with self.lock:
            return self._disk.is_writable()

    def _write(self, key: str, value: bytes) -> None:
        """A failing disk stops no node from starting. The entry then goes with the next commit."""
        with self.lock, suppress(DiskError):
            self._unwritten[key] = value
            self.commit({})


def entries_as_labelled(disk: Disk) -> Mapping[str, bytes]:
    """For a reader that is no node, and so takes the label's word for whose disk it is. It is migrated."""
    try:
        label = msgpack.decode(disk.load().get(_LABEL_KEY, b""), type=_Label)
    except (DecodeError, UnicodeDecodeError):
        raise BadInput("the disk has no label of a Skerry site") from None
    return LabelledDisk(disk, label.site, label.node, label.holds).load()


def choose_plan(node: NodeId, disk: LabelledDisk, given: SignedPlan) -> SignedPlan:
    """The newer of the disk's plan and the one that the node was started with, which the disk then keeps."""
    stored = disk.plan
    if stored is None or given.version > stored.version:
        try:
            if stored:
                check_acceptable(node, stored.plan, given.plan)
        except BadInput as error:
            raise MustStop(
                f"plan version {given.version} does not follow from the one on the disk ({error}). "
                f"Start this node with its old plan file, and {RIVAL_REMEDY}"
            ) from None
        stored = given
    if node not in stored.plan.nodes:
        raise MustStop(
            f"plan version {stored.version} has no {name_of(node)}. Add it with `skerry plan add` and "
            "`skerry plan apply`, and copy the new site.plan to its machine"
        )
    disk.keep(stored)
    if not stored.plan.has(node):
        raise MustStop(
            f"{name_of(node)} has been removed from the site (plan version {stored.version}). "
            "Leave it off, or add its machine to the plan under a new name"
        )
    return stored


def keep_successor(node: NodeId, disk: LabelledDisk, running: SignedPlan, fetched: SignedPlan) -> None:
    """Writes a running node's next plan to its disk. Returns only if the node can adopt it in place."""
    choose_plan(node, disk, fetched)
    if needs_restart(node, running.plan, fetched.plan):
        raise PlanChanged(fetched)


def _with_changes(stored: Mapping[str, bytes], changes: Mapping[str, bytes | None]) -> dict[str, bytes]:
    return {key: value for key, value in {**stored, **changes}.items() if value is not None}


def _checked_label(stored: bytes, wanted: _Label) -> _Label:
    remedy = f"Give {name_of(wanted.node)} its own disk, or an empty one"
    try:
        found = msgpack.decode(stored, type=_Label)
    except (DecodeError, UnicodeDecodeError):
        raise MustStop(f"the disk has entries, but no label of a Skerry site. {remedy}") from None
    if found.newness > wanted.newness:
        raise MustStop(
            f"the disk has format {found.format} and was opened by Skerry {found.release}, which is later "
            f"than this one ({wanted.release}). There is no way back: install that release, or a later one"
        )
    if found.site != wanted.site:
        raise MustStop(f"the disk is from site {found.site}, and this is site {wanted.site}. {remedy}")
    if (found.node, found.holds) != (wanted.node, wanted.holds):
        raise MustStop(
            f"the disk holds the {found.holds} of {name_of(found.node)}, "
            f"not the {wanted.holds} of {name_of(wanted.node)}. {remedy}"
        )
    check_level(f"since it was opened by Skerry {found.release}, the disk", found.protocol_level)
    return found
