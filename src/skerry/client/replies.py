"""What a station's answer says of a request: it was done, it was refused, or its result is unknown."""

import ssl
from collections.abc import Sequence
from http import HTTPStatus
from typing import Any, NamedTuple, TypeVar

import httpx
import msgspec

from skerry.api_schema import BatchAnswers, GoneTask
from skerry.model.tasks import NOT_SAVED_SO_FAR, STAMP_HEADER

T = TypeVar("T")

NO_ANSWER = 0
_TLS_FAILS = "answers, but TLS fails. Check its certificate, and which ones this computer trusts (--ca)"

# These are answered before the station's logic sees the request, so they say nothing of an earlier try.
TURNED_AWAY = (
    HTTPStatus.UNAUTHORIZED,
    HTTPStatus.FORBIDDEN,
    HTTPStatus.REQUEST_ENTITY_TOO_LARGE,
    HTTPStatus.MISDIRECTED_REQUEST,
    HTTPStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
)
# A 412 or a 421 changes nothing, but an earlier try of the same request may have.
_NOTHING_CHANGED = (HTTPStatus.PRECONDITION_FAILED, HTTPStatus.MISDIRECTED_REQUEST)
# Only these say that a request was refused. After any other, such as a gateway's 504, it may have been done.
_REFUSALS = frozenset(range(400, 500)) - {HTTPStatus.REQUEST_TIMEOUT, *_NOTHING_CHANGED}


class Refused(Exception):
    """A station said no, and nothing was changed. `status` is HTTP's."""

    def __init__(self, status: int, detail: str) -> None:
        super().__init__(f"{status}: {detail}")
        self.status, self.detail = status, detail

    def __reduce__(self) -> tuple[object, ...]:
        """By default it would be unpickled by calling its class with `args`, which don't fit."""
        return Exception.__new__, (type(self), *self.args), vars(self)


class Full(Refused):
    """The station's belt is full. The task is not saved: hold the parcel back, and try again in a while."""


class Gone(Refused):
    """The station no longer keeps this task, and won't save it again. `task` has what is left of it."""

    def __init__(self, detail: str, task: GoneTask) -> None:
        super().__init__(int(HTTPStatus.GONE), detail)
        self.task = task


class Gap(Refused):
    """Outcomes of the station `induct` were pruned before they were read. `cursor` goes on without them."""

    def __init__(self, induct: str, cursor: str) -> None:
        detail = (
            f"{induct} no longer keeps some outcomes that were not read. Go on from the cursor {cursor!r}"
        )
        super().__init__(int(HTTPStatus.GONE), detail)
        self.induct, self.cursor = induct, cursor


class Unknown(Exception):
    """No station gave a clear answer in time. The request may have taken effect; it is safe to repeat."""


class Reply(NamedTuple):
    status: int
    body: Any  # the answer's JSON; a problem, for an error

    @classmethod
    def problem(cls, status: int, detail: str) -> "Reply":
        return cls(int(status), {"status": int(status), "detail": detail})

    @property
    def ok(self) -> bool:
        return self.status in (HTTPStatus.OK, HTTPStatus.CREATED) or self.is_pending

    @property
    def is_pending(self) -> bool:
        """A chute's drain is saved, and that chute has yet to store it."""
        return self.status == HTTPStatus.ACCEPTED and isinstance(self.body, dict) and "drained" in self.body

    @property
    def unknown(self) -> bool:
        return not self.ok and self.status not in _REFUSALS

    @property
    def detail(self) -> str:
        return str(self.body.get("detail", "")) if isinstance(self.body, dict) else ""

    @property
    def has_no_task(self) -> bool:
        """The ledger that was asked has no such task, or has it no longer."""
        return self.status in (HTTPStatus.NOT_FOUND, HTTPStatus.GONE)

    @property
    def is_not_saved_so_far(self) -> bool:
        """A mirror has no such task, but can't stop the absent station from saving one."""
        return self.detail == NOT_SAVED_SO_FAR

    @property
    def has_failed_tls(self) -> bool:
        """Something listens at the station's address, though nothing that it says can be believed."""
        return self.status == NO_ANSWER and _TLS_FAILS in self.detail

    @property
    def phase(self) -> str:
        """Of a station that was asked how it is, even if it can check no token yet. Otherwise empty."""
        return str(self.body.get("phase", "")) if isinstance(self.body, dict) else ""

    def as_type(self, shape: type[T]) -> T:
        """The body of a success. Anything else raises `Refused` or `Unknown`."""
        if self.unknown:
            raise Unknown(self.detail)
        if self.status == HTTPStatus.GONE:
            raise Gone(self.detail, self.body_as(GoneTask))
        if not self.ok:
            raise (Full if self.status == HTTPStatus.TOO_MANY_REQUESTS else Refused)(self.status, self.detail)
        return self.body_as(shape)

    def body_as(self, shape: type[T]) -> T:
        try:
            return msgspec.convert(self.body, shape)
        except msgspec.ValidationError as error:
            raise Unknown(f"the answer is not a Skerry station's: {error}") from None


def reply_of(answer: httpx.Response) -> Reply:
    """A station explains each error, and stamps each refusal. Nothing else can speak for it."""
    reply = Reply(answer.status_code, body := msgspec.json.decode(answer.read()))
    if reply.status == HTTPStatus.NOT_FOUND and reply.detail == HTTPStatus.NOT_FOUND.phrase:  # not a ledger's
        return Reply.problem(NO_ANSWER, "the server has no such route: check the station's address")
    is_explained = isinstance(body, dict) and "detail" in body
    settles_nothing = reply.unknown or reply.status in TURNED_AWAY
    if reply.ok or (is_explained and (settles_nothing or STAMP_HEADER in answer.headers)):
        return reply
    return Reply.problem(NO_ANSWER, f"an answer with status {reply.status} is not a Skerry station's")


def replies_in_batch(reply: Reply, count: int) -> list[Reply]:
    """One for each task. If the batch as a whole had no success, that goes for all of them."""
    if not reply.ok:
        return [reply] * count
    try:
        if len(reply.body_as(BatchAnswers).answers) != count:
            raise Unknown("the answer is not a Skerry station's: it is about other tasks")
    except Unknown as doubt:
        return [Reply.problem(NO_ANSWER, str(doubt))] * count
    return [
        Reply(
            one["status"],
            one["task"] or {"status": one["status"], "detail": one["detail"], **(one["gone"] or {})},
        )
        for one in reply.body["answers"]
    ]


def reply_to_change(last: Reply, *, is_cancel: bool, was_tried: bool) -> Reply:
    """What the last try says of a write about a task that has been read. A 404 means that it was forgotten.

    `was_tried`: an earlier try may have taken effect. A refusal says nothing of that, but for the 409 to a
    cancel, which nothing can replace.
    """
    if last.status == HTTPStatus.NOT_FOUND:
        return Reply.problem(NO_ANSWER, "it may have taken effect, and the task has since been forgotten")
    is_too_late = is_cancel and last.status == HTTPStatus.CONFLICT
    return after_a_doubt(last) if was_tried and not is_too_late else last


def after_a_doubt(last: Reply) -> Reply:
    if last.ok or last.unknown:
        return last
    return Reply.problem(NO_ANSWER, f"an earlier try may have taken effect, though {last.detail}")


def no_answer(induct: str, error: Exception) -> Reply:
    why = str(error) or type(error).__name__
    cause: BaseException | None = error
    while cause:
        # Its other kinds say that the connection broke off, as a proxy's does for a dead station.
        if type(cause) in (ssl.SSLError, ssl.SSLCertVerificationError):
            return Reply.problem(NO_ANSWER, f"{induct} {_TLS_FAILS}: {why}")
        cause = cause.__cause__ or cause.__context__
    return Reply.problem(NO_ANSWER, f"no answer from {induct}: {why}")


def not_asked(induct: str) -> Reply:
    return Reply.problem(NO_ANSWER, f"there was no time left to ask {induct}")


def most_telling(replies: Sequence[Reply]) -> Reply:
    """While any station's answer is unknown, the others' refusals prove nothing."""
    if unknown := [reply for reply in replies if reply.unknown]:
        return max(unknown, key=lambda reply: reply.status)
    if not replies:
        return Reply.problem(NO_ANSWER, "no station answers")
    return min(replies, key=lambda reply: reply.status)
