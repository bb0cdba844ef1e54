"""The interlock: the signals by which a station and a vehicle agree to move a parcel.

    station                                   vehicle
    Ask(task, loading)          ------>
                                <------       Ticket(ticket)
    Ask(task, loading, ticket)  ------>       stands still here, deck as needed? writes the hold down
                                <------       Held(hold): it won't move for HOLD_S
    has the order written down
    Confirm(hold), if loading   ------>       would it still speak of that hold? does its disk work?
                                <------       Confirmed
    Go(hold, label), repeated   ------>       while the hold lasts: writes the lift down, and starts it
                                <------       Begun, while it lifts
                                <------       Ended(moved), once the lift has finished

No answer to `Ask` means no transfer. A loading then waits for the ledger, and its robot may die meanwhile. So
the station asks again, and with no answer to `Confirm` it can still give the parcel to another robot.

From `Go` until the vehicle says "moved" the transfer is in doubt: the parcel is neither offered again nor
counted as moved. If the hold has lapsed unused, the vehicle says "not moved".
A captured robot could say that with the parcel aboard, so the station goes on ordering the same
vehicle: a `Go` with a ticket renews the hold, and the vehicle comes back if it has driven off. A vehicle
speaks only of holds that are on its disk, so one that has lost that is silent, unless the `Go` says that the
parcel still waits on the belt. A loading's hold is named by the station, after the task, the robot and the
loading's number, so that it can still ask about it if it loses its own record.
The name needs the station's secret, so a robot can't claim a hold that it was never asked for.
Only a belt that sees the parcel can take a loading from its vehicle (`withdrawal.py`).

A recorded signal is worth nothing. The vehicle's answers repeat the station's random *nonce*, and the
station gets or renews a hold only with a *ticket*, a random number that the vehicle accepts once.
Signals travel over the dock link, and their first bytes tell them from its other messages.
"""

import hmac
from collections.abc import Callable
from hashlib import blake2b

from msgspec import DecodeError, Struct, msgpack

from skerry.model.evidence import ParcelEvidence
from skerry.model.node_names import NodeId
from skerry.model.ports import Label, NodeContext
from skerry.model.real_hardware import Real

HOLD_S = 3.0
ANSWER_S = 0.25
"""A vehicle that runs has usually answered by then."""

MARK = b"interlock"
NONCE_BYTES = 8

DeferStop = Callable[[float], bool]
"""Is told for how long a planned stop of the process should wait, as it would cut a transfer. 0 ends that.
True if that stop has been asked for already. It then waits no longer than before, so nothing may begin."""

_TAG_BYTES = 16
_SENDER_BYTES = 2


class Ask(Struct, frozen=True, tag=True, array_like=True):
    nonce: bytes
    station: NodeId
    robot: NodeId
    task: str
    loading: bool
    ticket: bytes = b""
    hold: bytes = b""  # its name, if the station has one for it
    has_a_sensor: bool = False
    real: Real = Real.NOTHING  # what the station knows of the site's hardware
    can_refute: bool = False  # a chute has a sensor, even if that can't tell parcels apart for now; level 2


class Ticket(Struct, frozen=True, tag=True, array_like=True):
    """Ask again, with this."""

    nonce: bytes
    ticket: bytes


class Held(Struct, frozen=True, tag=True, array_like=True):
    nonce: bytes
    hold: bytes | None  # None: it isn't there, or not ready
    has_others: bool = False  # other parcels are aboard, and a chute's sensor can't tell which one it gets


class Confirm(Struct, frozen=True, tag=True, array_like=True):
    """It starts nothing, so it may be asked wherever the vehicle is."""

    nonce: bytes
    hold: bytes


class Confirmed(Struct, frozen=True, tag=True, array_like=True):
    nonce: bytes


class Go(Struct, frozen=True, tag=True, array_like=True):
    nonce: bytes
    hold: bytes
    deck: Label | None  # what the deck holds afterwards
    task: str = ""
    ticket: bytes = b""
    begun: bool = False  # the vehicle has once said `Begun`
    is_waiting: bool = False  # it has lately told of no lift, and a sensor sees the parcel on the belt
    may_begin: bool = True  # otherwise it only asks what became of the hold
    may_withdraw: bool = False  # so a pick that is interrupted goes on only after a `MayResume`
    has_a_rival: bool = False  # so the belt needs what the vehicle's sensor shows, even if that is slow
    goes_by_order: bool = False  # nothing but their order on the stand shows which parcel a pick gets
    spare: bytes = b""  # it keeps the later fields in their places
    loading: int = 0  # its number
    is_unread: bool = False  # the station's hardware is silent, so a pick may have found nothing


class Begun(Struct, frozen=True, tag=True, array_like=True):
    nonce: bytes
    needs_a_berth: bool = False  # it has been pushed clear, and waits to go on
    has_a_load: bool = False  # it was halted with that, and will ask before it tries this pick again
    has_missed: bool = False  # the pick has finished, so it is not tried again, and its sensor shows no load


class Ended(Struct, frozen=True, tag=True, array_like=True):
    nonce: bytes
    moved: bool
    ticket: bytes = b""  # for renewing a hold that is unused
    will_come: bool = False  # it is fit to take the order up, once it has done what it is doing
    evidence: ParcelEvidence = ParcelEvidence.NONE  # that a lift which it has made has moved anything
    is_given_up: bool = False  # it began this pick, which has failed; at a blind stand it won't repeat it
    spare: str = ""  # it keeps the later fields in their places
    begins_a_trip: bool = False  # nothing was aboard before this pick; from protocol level 2 on


class MayResume(Struct, frozen=True, tag=True, array_like=True):
    """From a vehicle: is the lift that it had begun still ordered?"""

    nonce: bytes
    task: str


class Resume(Struct, frozen=True, tag=True, array_like=True):
    nonce: bytes
    is_ordered: bool
    has_left: bool = False  # the parcel has, and the belt has moved on, so the pick must not be tried again
    must_wait: bool = False  # the belt's hardware is silent, so a pick may find nothing for now


class AskSeen(Struct, frozen=True, tag=True, array_like=True):
    """From a vehicle that can't tell whether its drop has emptied it, from protocol level 2 on."""

    nonce: bytes
    task: str


class Seen(Struct, frozen=True, tag=True, array_like=True):
    """A chute answers once its sensor has seen the parcel, or can no longer see it."""

    nonce: bytes
    has_passed: bool


class AskClear(Struct, frozen=True, tag=True, array_like=True):
    """To a vehicle whose pick has been given up. It answers once it can no longer finish that."""

    nonce: bytes


class Clear(Struct, frozen=True, tag=True, array_like=True):
    """It also answers the `Go` of a drop that the vehicle can no longer make."""

    nonce: bytes
    has_kept_the_others: bool = False  # that drop has taken no other parcel than its own


class RollCall(Struct, frozen=True, tag=True, array_like=True):
    """To every vehicle, wherever it is: which holds has it used?"""

    nonce: bytes


class Used(Struct, frozen=True, tag=True, array_like=True):
    nonce: bytes
    holds: tuple[bytes, ...]


_AfterAFault = MayResume | Resume | AskClear | Clear | RollCall | Used
Signal = Ask | Ticket | Held | Confirm | Confirmed | Go | Begun | Ended | AskSeen | Seen | _AfterAFault

_DECODER: msgpack.Decoder[Signal] = msgpack.Decoder(Signal)


def never_defer(for_s: float) -> bool:
    """The `DeferStop` of a process that is never asked to stop."""
    return False


def seal(signal: Signal, context: NodeContext, to: NodeId) -> bytes:
    """Empty if there is no key for that node, as after a plan has removed it."""
    body = context.me.to_bytes(_SENDER_BYTES) + msgpack.encode(signal)
    return MARK + tag + body if (tag := _tag(body, context, to)) else b""


def unseal(datagram: bytes, context: NodeContext) -> tuple[NodeId, Signal] | None:
    """The sender and its signal, if the two nodes' own key vouches for it."""
    sealed = datagram.removeprefix(MARK)
    tag, body = sealed[:_TAG_BYTES], sealed[_TAG_BYTES:]
    sender = int.from_bytes(body[:_SENDER_BYTES])
    if len(tag) < _TAG_BYTES or not hmac.compare_digest(tag, _tag(body, context, sender)):
        context.recorder.count("dock_forged")
        return None
    try:
        return sender, _DECODER.decode(body[_SENDER_BYTES:])
    except (DecodeError, UnicodeDecodeError, RecursionError):
        context.recorder.count("dock_malformed")
        return None


def name_of_signal(datagram: bytes) -> str:
    """For an onlooker, of a datagram that `seal` has made."""
    return type(_DECODER.decode(datagram[len(MARK) + _TAG_BYTES + _SENDER_BYTES :])).__name__


def _tag(body: bytes, context: NodeContext, peer: NodeId) -> bytes:
    if (key := context.key_for("interlock", peer)) is None:
        return b""
    return blake2b(body, key=key, person=MARK, digest_size=_TAG_BYTES).digest()
