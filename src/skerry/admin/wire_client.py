"""Runs the steps of a `Rollout` (`site_plan/rollout.py`) over the stations' wire."""

import secrets
import socket
import time
from contextlib import suppress
from functools import cache, partial
from typing import TypeVar

from skerry.model.errors import BadInput
from skerry.model.node_names import Kind
from skerry.runtime.addresses import resolve
from skerry.runtime.drivers.udp_link import DATAGRAM_BYTES, RECEIVE_BUFFER_BYTES, Address
from skerry.site_plan.challenge import Challenger
from skerry.site_plan.rollout import REPEAT_S, Exchanges, Rollout

T = TypeVar("T")


def over_the_wire(rollout: Rollout, step: Exchanges[T], head_start_s: float = 0.0) -> T:
    """For `head_start_s`, only the induct stations are spoken to."""
    challenger = Challenger(rollout, secrets.token_bytes(32))
    ejects_from = time.monotonic() + head_start_s
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        while True:
            try:
                datagrams = next(step)
            except StopIteration as end:
                result: T = end.value
                return result
            datagrams = list(map(challenger.challenge, datagrams))
            kinds = (Kind.INDUCT, Kind.EJECT) if time.monotonic() >= ejects_from else (Kind.INDUCT,)
            for address in _addresses(rollout, kinds):
                for datagram in datagrams:
                    _send(sock, address, datagram)
            repeat_at = time.monotonic() + REPEAT_S
            while (left_s := repeat_at - time.monotonic()) > 0:
                sock.settimeout(left_s)
                with suppress(OSError):
                    datagram, source = sock.recvfrom(DATAGRAM_BYTES)
                    challenger.answer(datagram, partial(_send, sock, source))


def _addresses(rollout: Rollout, kinds: tuple[Kind, ...]) -> set[Address]:
    """Of all known plans: a station that is being moved listens at its old address until it has the new."""
    stations = (signed.plan.existing(*kinds) for signed in rollout.plans.values())
    return set(filter(None, (_resolved(member.wire) for members in stations for member in members.values())))


@cache
def _resolved(text: str) -> Address | None:
    with suppress(BadInput):
        return resolve(text)
    return None


def _send(sock: socket.socket, address: Address, datagram: bytes) -> None:
    with suppress(OSError):
        sock.sendto(datagram, address)
