"""The operator's end of the exchange of plans: asks the stations which plan they hold, and gives them one.

It speaks on the wire as a peer would (`plan/exchange.py`), so it reaches eject stations too, and needs no
token: a station takes a plan for its signature alone.
"""

import socket
import time
from collections.abc import Iterator
from contextlib import suppress

from skerry.hub.errors import BadInput
from skerry.hub.names import NOBODY, Kind, NodeId, kind_of
from skerry.plan import SignedPlan
from skerry.plan.transfer import Downloads, Fetch, Piece, Stamp, decode, encode, piece_of, stamp_of
from skerry.site.resolved import resolve
from skerry.site.udp import DATAGRAM_BYTES, RECEIVE_BUFFER_BYTES, Address

_REPEAT_S = 0.2
_HEAD_START_S = 0.5
"""The induct stations are offered a plan this long before the rest. No ledger commits while its stations are
on different plans, and that moment is shorter if they needn't take turns with hundreds of eject stations."""


class Rollout:
    def __init__(self, local: SignedPlan) -> None:
        self.plans = {local.digest: local}
        """The operator's own plan, and every one of this site's that a station has been found to hold."""
        self.stamps: dict[NodeId, Stamp] = {}
        """Each station's last answer."""
        self._local = local
        self._addresses: dict[Address, Kind] = {}
        self._downloads = Downloads()
        self._learn(local)

    def survey(self, patience_s: float) -> None:
        """Ends when every station has answered and its plan has been fetched. It changes nothing."""
        for _ in self._rounds(patience_s, offer=None):
            newest = max(self.plans.values(), key=lambda signed: signed.version)
            stamps = (self.stamps.get(node) for node in newest.plan.existing(Kind.INDUCT, Kind.EJECT))
            if all(stamp and (stamp.digest in self.plans or stamp.site != newest.site) for stamp in stamps):
                return

    def spread(self, signed: SignedPlan, patience_s: float) -> list[NodeId]:
        """Returns the stations that had answered the survey, and still don't run this plan."""
        self._learn(signed)
        behind = [n for n, stamp in self.stamps.items() if signed.plan.has(n) and stamp.site == signed.site]
        for _ in self._rounds(patience_s, offer=signed):
            if not (behind := [node for node in behind if self.stamps[node].digest != signed.digest]):
                break
        return behind

    def _learn(self, signed: SignedPlan) -> None:
        """A station that is being moved listens at its old address until it has the new plan."""
        self.plans[signed.digest] = signed
        for node, member in signed.plan.existing(Kind.INDUCT, Kind.EJECT).items():
            with suppress(BadInput):
                self._addresses[resolve(member.wire)] = kind_of(node)

    def _rounds(self, patience_s: float, offer: SignedPlan | None) -> Iterator[None]:
        """Asks every station again and again, and yields whenever the answers have paused."""
        question = encode(stamp_of(offer, NOBODY, is_reply=False)) if offer else self._question()
        ejects_from = time.monotonic() + (min(_HEAD_START_S, patience_s / 2) if offer else 0.0)
        deadline = time.monotonic() + patience_s
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
            while time.monotonic() < deadline:
                for address, kind in list(self._addresses.items()):
                    if kind is Kind.INDUCT or time.monotonic() >= ejects_from:
                        with suppress(OSError):
                            sock.sendto(question, address)
                round_ends = time.monotonic() + _REPEAT_S
                while (left_s := round_ends - time.monotonic()) > 0:
                    sock.settimeout(left_s)
                    with suppress(OSError):
                        datagram, source = sock.recvfrom(DATAGRAM_BYTES)
                        if answer := self._answer(datagram, offer):
                            sock.sendto(encode(answer), source)
                yield

    def _question(self) -> bytes:
        """A stamp of version 0, so that no station asks for the operator's plan."""
        return encode(Stamp(self._local.site, NOBODY, 0, b"", "", is_reply=False))

    def _answer(self, datagram: bytes, offer: SignedPlan | None) -> Fetch | Piece | None:
        match decode(datagram):
            case Stamp() as stamp if Kind.INDUCT <= stamp.node < NOBODY:
                self.stamps[stamp.node] = stamp
                if stamp.site == self._local.site and stamp.digest not in self.plans:
                    return self._downloads.resume(stamp.digest)
            case Fetch() as fetch if offer:
                return piece_of(offer, fetch)
            case Piece() as piece:
                if not isinstance(outcome := self._downloads.add(piece), bytes):
                    return outcome
                with suppress(BadInput):
                    self._learn(SignedPlan.read(outcome, self._local.site))
        return None
