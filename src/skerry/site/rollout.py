"""Runs the steps of a `Rollout` (`plan/rollout.py`) over the stations' wire."""

import socket
import time
from contextlib import suppress
from functools import cache, partial
from typing import TypeVar

from skerry.hub.errors import BadInput
from skerry.hub.names import Kind
from skerry.plan.rollout import REPEAT_S, Exchanges, Rollout
from skerry.site.resolved import resolve
from skerry.site.udp import DATAGRAM_BYTES, RECEIVE_BUFFER_BYTES, Address

T = TypeVar("T")

_HEAD_START_S = 0.5
_EJECTS_A_SECOND = 100


def over_the_wire(rollout: Rollout, step: Exchanges[T], paced_for_s: float = 0.0) -> T:
    """For `paced_for_s`, the induct stations have a head start, and then eject stations join by degrees.

    No ledger commits while its stations are on different plans, or wait for a core. Where stations share
    machines, hundreds of eject stations that all read a plan at once would cause both.
    """
    began = time.monotonic()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        while True:
            try:
                datagrams = next(step)
            except StopIteration as end:
                result: T = end.value
                return result
            ejects = sorted(_addresses(rollout, Kind.EJECT))
            if (elapsed_s := time.monotonic() - began) < paced_for_s:
                del ejects[max(0, int((elapsed_s - _HEAD_START_S) * _EJECTS_A_SECOND)) :]
            for address in (*_addresses(rollout, Kind.INDUCT), *ejects):
                for datagram in datagrams:
                    _send(sock, address, datagram)
            repeat_at = time.monotonic() + REPEAT_S
            while (left_s := repeat_at - time.monotonic()) > 0:
                sock.settimeout(left_s)
                with suppress(OSError):
                    datagram, source = sock.recvfrom(DATAGRAM_BYTES)
                    rollout.answer(datagram, partial(_send, sock, source))


def _addresses(rollout: Rollout, kind: Kind) -> set[Address]:
    """Of all known plans: a station that is being moved listens at its old address until it has the new."""
    stations = (signed.plan.existing(kind) for signed in rollout.plans.values())
    return set(filter(None, (_resolved(member.wire) for members in stations for member in members.values())))


@cache
def _resolved(text: str) -> Address | None:
    with suppress(BadInput):
        return resolve(text)
    return None


def _send(sock: socket.socket, address: Address, datagram: bytes) -> None:
    with suppress(OSError):
        sock.sendto(datagram, address)
