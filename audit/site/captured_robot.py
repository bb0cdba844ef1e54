"""Somebody who holds one robot's key and plan file, and speaks at the docks in its place.

It is written from the formats of the dock link and the interlock, and knows only the plan that it was given.
Its lifts go into the record as a true robot's do, whatever it says about them.
"""

import secrets
import socket
import struct
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable
from contextlib import suppress
from hashlib import blake2b
from itertools import count
from typing import Any

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from msgspec import msgpack

from audit.site.deployment import SetupFailed, Site

Label = dict[str, Any]

READY, WELCOME, LEAVING, ASK_TOKEN, GRANT, ARRIVED, HOLD = 1, 2, 3, 4, 5, 6, 7
DROPPED, RECEIPT_COMMITTED, REJECTED, ASK_OUTCOME, OUTCOME = 9, 10, 13, 14, 15

_HEADER = struct.Struct("<HHBBQQQ")  # sender, addressee, format, kind, incarnation, ticket, counter
_FORMAT = 5
_MESSAGE, _CHALLENGE = 0, 1
_TAG_BYTES = 16
_INTERLOCK = b"interlock"
_FIRST_ID = {"robot": 0, "induct": 0x8000, "eject": 0xA000}
_LIFT_S = 1.0


def id_of(node: str) -> int:
    kind, number = node.split("-")
    return _FIRST_ID[kind] + int(number)


def label_of(uid: str, induct: str, eject: str) -> Label:
    return {"task": uid, "induct": id_of(induct), "eject": id_of(eject)}


def read_grant(datagram: bytes) -> dict[str, str] | None:
    """The dock link is not encrypted, so anybody can read which robot is given which token."""
    if datagram.startswith(_INTERLOCK) or len(datagram) <= _HEADER.size + _TAG_BYTES:
        return None
    sender, addressee, version, kind, *_ = _HEADER.unpack_from(datagram)
    body = datagram[_HEADER.size : -_TAG_BYTES]
    is_to_a_robot = addressee < _FIRST_ID["induct"] <= sender
    if not (is_to_a_robot and (version, kind) == (_FORMAT, _MESSAGE) and body[:2] == bytes([0x95, GRANT])):
        return None
    _, uid, token, *_ = msgpack.decode(body)
    return {"robot": f"robot-{addressee}", "uid": uid, "token": token}


class CapturedRobot:
    """It takes the address of a robot that has not been started."""

    def __init__(self, site: Site, name: str) -> None:
        self.site, self.name, self._me = site, name, id_of(name)
        self.heard: list[tuple[str, list[Any]]] = []  # from the stations
        self.aboard: Label | None = None
        self.lifts_at: str | None = None  # it agrees to transfers only at this station
        self._begun: dict[bytes, float] = {}  # by the hold
        self._visits: dict[str, int] = {}
        self._tickets: dict[str, int] = {}
        self._counter, self._incarnation = count(1), secrets.randbits(62) + 1
        self._lock, self._is_open = threading.Lock(), True
        self._stations = {id_of(node): node for node in site.nodes() if not node.startswith("robot")}
        self._docks = {node: site.endpoint(node, "dock") for node in self._stations.values()}
        self._keys = {
            (link, node): self._derive(link, node) for link in ("dock", "interlock") for node in self._docks
        }
        self._address("add")
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.bind(site.endpoint(name, "dock"))
        self._socket.settimeout(0.2)
        self._listener = threading.Thread(target=self._listen, daemon=True)
        self._listener.start()
        site.record.add("captured", node=name)

    def close(self) -> None:
        self._is_open = False
        self._listener.join()
        self._socket.close()
        self._address("del")

    def say(self, station: str, *message: Any) -> None:
        """A message that is lost, or earns only a challenge, is for the caller to repeat."""
        with self._lock:
            ticket, counter = self._tickets.get(station, 0), next(self._counter)
            signed = _HEADER.pack(
                self._me, id_of(station), _FORMAT, _MESSAGE, self._incarnation, ticket, counter
            )
            signed += msgpack.encode(message)
            tag = blake2b(signed, key=self._keys["dock", station], digest_size=_TAG_BYTES).digest()
            with suppress(OSError):
                self._socket.sendto(signed + tag, self._docks[station])

    def ask(self, station: str, answer: int, *message: Any, seconds: float = 5) -> list[Any] | None:
        """Repeats a message until one of that kind comes back."""
        since, end = len(self.heard), self.site.now() + seconds
        while self.site.now() < end:
            self.say(station, *message)
            time.sleep(0.02)
            for sender, heard in self.heard[since:]:
                if (sender, heard[0]) == (station, answer):
                    return heard
        return None

    def pick(self, station: str) -> Label:
        self._transfer(station, lambda: self.say(station, READY, 3.0, b"", False))
        assert self.aboard
        return self.aboard

    def drop(self, station: str) -> None:
        """Returns as the lift begins. The parcel then goes down the chute, as a true robot's would."""
        label = self.aboard
        self._transfer(station, lambda: self.arrive(station, label))

    def arrive(self, station: str, label: Label | None, token: str = "") -> None:
        self.say(station, ARRIVED, label, token, self._visits.get(station, 0))

    def _transfer(self, station: str, speak: Callable[[], None]) -> None:
        before, end = self.aboard, self.site.now() + 40
        self.lifts_at = station
        while self.aboard == before:
            if self.site.now() > end:
                raise SetupFailed(f"{station} ordered no lift")
            speak()
            time.sleep(0.1)
        self.lifts_at = None

    def _address(self, verb: str) -> None:
        address = f"{self.site.address(self.name)}/16"
        subprocess.run(["ip", "address", verb, address, "dev", "hub"], check=True)

    def _derive(self, link: str, station: str) -> bytes:
        home = self.site.home(self.name)
        secret = bytes.fromhex((home / f"{self.name}.key").read_text().split()[-1])
        listed = tomllib.loads((self.site.folder / "site.toml").read_text())["nodes"][station]["public_key"]
        public = X25519PublicKey.from_public_bytes(bytes.fromhex(listed))
        purpose = b"skerry link " + self._me.to_bytes(2) + id_of(station).to_bytes(2) + link.encode()
        key = HKDF(SHA256(), 32, None, purpose).derive(
            X25519PrivateKey.from_private_bytes(secret).exchange(public)
        )
        if link == "interlock":
            return key
        plan = blake2b((home / "site.plan").read_bytes(), digest_size=16, person=b"plan digest").digest()
        return blake2b(key + plan, digest_size=32, person=b"dock").digest()

    def _listen(self) -> None:
        while self._is_open:
            with suppress(OSError):
                datagram, source = self._socket.recvfrom(2048)
                if datagram.startswith(_INTERLOCK):
                    body = datagram[len(_INTERLOCK) + _TAG_BYTES :]
                    self._on_signal(
                        self._stations[int.from_bytes(body[:2])], msgpack.decode(body[2:]), source
                    )
                elif len(datagram) >= _HEADER.size + _TAG_BYTES:
                    self._on_packet(datagram)

    def _on_packet(self, datagram: bytes) -> None:
        sender, addressee, _, kind, _, ticket, _ = _HEADER.unpack_from(datagram)
        if addressee != self._me or (station := self._stations.get(sender)) is None:
            return
        if kind == _CHALLENGE:
            self._tickets[station] = ticket
        elif kind == _MESSAGE:
            message = msgpack.decode(datagram[_HEADER.size : -_TAG_BYTES])
            if message[0] == HOLD:
                self._visits[station] = message[2]
            self.heard.append((station, message))

    def _on_signal(self, station: str, signal: list[Any], source: tuple[str, int]) -> None:
        kind, nonce, *rest = signal
        agrees = self.lifts_at == station and bool(self.aboard) == station.startswith("eject")
        if kind == "Ask":
            answer = ["Held", nonce, (rest[-1] or nonce) if agrees else None]
        elif kind == "Confirm":
            answer = ["Confirmed", nonce]
        elif kind == "Go" and (agrees or rest[0] in self._begun):
            hold, deck, uid = rest[:3]
            if hold not in self._begun:
                self._begun[hold], self.aboard = self.site.now(), deck
                action = "pick" if deck else "drop"
                self.site.record.add("lift", robot=self.name, action=action, uid=uid, at=station)
            has_ended = self.site.now() > self._begun[hold] + _LIFT_S
            answer = ["Ended", nonce, True] if has_ended else ["Begun", nonce]
        else:
            return
        body = self._me.to_bytes(2) + msgpack.encode(answer)
        tag = blake2b(body, key=self._keys["interlock", station], person=_INTERLOCK, digest_size=_TAG_BYTES)
        self._socket.sendto(_INTERLOCK + tag.digest() + body, source)
