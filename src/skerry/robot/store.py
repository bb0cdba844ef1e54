"""The little that a robot keeps on its disk. It can lose all of it and still finish its job."""

from collections.abc import Container

from msgspec import DecodeError, Struct, field, msgpack
from msgspec.structs import replace

from skerry.model.equipment import MOST_LOAD_POSITIONS
from skerry.model.node_names import NodeId
from skerry.model.ports import Disk, DiskError, Label, Recorder
from skerry.net.dock import Grant

_KEY = "pocket"
_DROPS = 2 * MOST_LOAD_POSITIONS


class _Parcel(Struct, frozen=True):
    task: str
    token: str = ""
    loading: int = 0  # the number of the one for which the token is
    has_other_chutes: bool = False
    chute: NodeId | None = None  # in place of the one on its label
    chutes: tuple[NodeId, ...] = ()  # all that the task had at its pickup
    needs_charge: bool = False  # before the robot takes it any farther


class _Kept(Struct, frozen=True):
    parcels: tuple[_Parcel, ...] = ()
    drained: bool = False
    service_version: int = field(default=0, name="notice")
    drops: tuple[Label, ...] = ()


class RobotStore:
    """Each parcel's token and chute, whether it is drained, and its uncommitted drops."""

    def __init__(self, disk: Disk, recorder: Recorder) -> None:
        self._disk = disk
        self._recorder = recorder
        self._committed = ""
        try:
            stored = disk.load().get(_KEY)
            self._kept = msgpack.decode(stored, type=_Kept) if stored else _Kept()
        except (DiskError, DecodeError, UnicodeDecodeError):
            recorder.count("disk_unreadable")
            self._kept = _Kept()
        self.drops = self._kept.drops  # unloaded, and not known to be in the ledger
        self.aboard: Container[str] = {parcel.task for parcel in self._kept.parcels}
        """The tasks whose records are kept when another's is written."""

    @property
    def drained(self) -> bool:
        return self._kept.drained

    @property
    def service_version(self) -> int:
        return self._kept.service_version

    def set_drained(self, on: bool) -> None:
        self._keep(replace(self._kept, drained=on))

    def heed(self, service_version: int, drained: bool, overrules: int = 0) -> bool:
        """Takes the robot's service state from a station, if that is newer or overrules the one it has."""
        if service_version <= self.service_version and not 0 < overrules == self.service_version:
            return False
        self._keep(replace(self._kept, service_version=service_version, drained=drained))
        return True

    def token(self, task: str, loading: int = 0) -> str:
        parcel = self._about(task)
        return parcel.token if parcel.loading == loading else ""

    def keep_grant(self, grant: Grant) -> None:
        parcel = replace(self._about(grant.task), token=grant.token, loading=grant.loading)
        self._keep_parcel(replace(parcel, has_other_chutes=grant.has_other_chutes, chutes=grant.chutes))

    def chutes(self, task: str) -> tuple[NodeId, ...]:
        return self._about(task).chutes

    def has_other_chutes(self, task: str) -> bool:
        return self._about(task).has_other_chutes

    def chute(self, label: Label) -> NodeId:
        return self._about(label.task).chute or label.eject

    def keep_chute(self, task: str, chute: NodeId) -> None:
        self._keep_parcel(replace(self._about(task), chute=chute, has_other_chutes=True))

    def needs_charge(self, task: str) -> bool:
        return self._about(task).needs_charge

    def keep_needs_charge(self, task: str, needs_charge: bool) -> None:
        if needs_charge != self.needs_charge(task):
            self._keep_parcel(replace(self._about(task), needs_charge=needs_charge))

    def _about(self, task: str) -> _Parcel:
        for parcel in self._kept.parcels:
            if parcel.task == task:
                return parcel
        return _Parcel(task)

    def _keep_parcel(self, parcel: _Parcel) -> None:
        if parcel not in self._kept.parcels:
            others = (
                one for one in self._kept.parcels if one.task != parcel.task and one.task in self.aboard
            )
            self._keep(replace(self._kept, parcels=(*others, parcel)))

    def keep_drop(self, label: Label) -> None:
        if label.task != self._committed:  # the station's message can overtake the vehicle's report
            self.drops = (*self.drops, label)[-_DROPS:]

    def forget_drop(self, task: str) -> None:
        self._committed = task
        self.drops = tuple(label for label in self.drops if label.task != task)
        if self._kept.drops:
            self.write_drops()

    def write_drops(self) -> None:
        """Nearly every drop is committed within moments, so one is written only when that hasn't happened."""
        self._keep(replace(self._kept, drops=self.drops))

    def _keep(self, kept: _Kept) -> None:
        if kept != self._kept:
            self._kept = kept
            try:
                self._disk.commit({_KEY: msgpack.encode(kept)})
            except DiskError:
                self._recorder.count("disk_error")
