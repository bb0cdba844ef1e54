"""What the clients sent and got, and how busy the machine was. Times are on the true clock."""

from pathlib import Path
from typing import Literal, Self

import msgspec
from msgspec import Struct

Purpose = (
    Literal["submit", "conflict", "cancel", "redirect", "read", "list", "stream", "no_token", "bad_input"]
    | Literal["retire", "drain", "undrain"]  # these are about a node
)

OUTCOMES = ("delivered", "undeliverable", "cancelled")
UNCONFIRMED = "unconfirmed"


class Status(Struct, frozen=True):
    """A task, as the API shows it."""

    id: str
    eject: str
    state: str
    robot: str | None = None
    overdue: bool = False
    last_seen: dict[str, int] | None = None
    reason: str | None = None
    induct: str = ""
    attempt: int = 1
    ejects: tuple[str, ...] = ()


class Parcel(Struct, frozen=True):
    task: str  # as the history names it: the barcode for its first use, and `reused_name` for any other
    induct: str
    eject: str
    cutoff: str | None = None
    barcode: str = ""
    attempt: int = 1
    redirect_to: str = ""  # its client will try to send it there instead
    others: tuple[str, ...] = ()  # chutes that will do as well as `eject`
    redirect_others: tuple[str, ...] = ()
    requires: tuple[str, ...] = ()

    @property
    def chutes(self) -> tuple[str, ...]:
        return self.eject, *self.others

    @property
    def new_chutes(self) -> tuple[str, ...]:
        return self.redirect_to, *self.redirect_others


class Drain(Struct):
    """Of a chute. Each step has its time once it has been reached."""

    eject: str
    asked_s: float
    stored_s: float | None = None  # a station said that it is no longer pending
    end_asked_s: float | None = None
    ended_s: float | None = None


def reused_name(barcode: str, attempt: int, induct: str) -> str:
    return f"{barcode}#{attempt}@{induct.removeprefix('induct-')}"


class Exchange(Struct, frozen=True):
    """One request and its answer. An item of a list or a stream is one too, sent when that was asked for."""

    purpose: Purpose
    task: str
    station: str
    sent_s: float
    got_s: float
    code: int  # 0: no answer
    status: Status | None = None
    retry_after: bool = False
    is_problem: bool = False
    detail: str = ""

    @property
    def saved(self) -> bool:
        return self.purpose == "submit" and self.code in (200, 201)


class LoadSample(Struct, frozen=True):
    t: float
    load: float  # the load average, a core
    stall_s: float  # how late the audit's own timer was
    runnable: float = 0.0  # threads that want a core just now, a core


class Record(Struct):
    mirrors: dict[str, list[str]] = {}
    parcels: dict[str, Parcel] = {}
    exchanges: list[Exchange] = []
    drains: list[Drain] = []
    load_samples: list[LoadSample] = []
    clock_error_s: float = 0.0

    def write(self, path: Path) -> None:
        path.write_bytes(msgspec.json.encode(self))

    @classmethod
    def read(cls, path: Path) -> Self:
        return msgspec.json.decode(path.read_bytes(), type=cls)
