"""How the induct stations agree on one plan for each version: single-decree Paxos.

An operator's command is the proposer (`rollout.py`), and each induct station is an acceptor. The command
sends two ballots of one round. The first has no plan: a station that takes it *promises* to take no lower
ballot. The second has a plan, which the station *accepts*: it keeps the plan on its disk, but doesn't run it.
Once a majority has accepted, the command releases the plan with its signature, and it spreads as any plan
does. A command that finds an accepted plan among the promises must propose that one instead of its own.

A station can't tell whether its disk is old. So after each start it *catches up*: it fetches the ballots of
enough other induct stations, and keeps the highest. Until then its vote does not count towards a majority.
Its plan may be old too, and a later one may have other voters. So it has caught up only for the plan it runs.

A plan that was signed while the site was said to be stopped has had no vote, and may *overtake* one that was
chosen. So a station keeps what it has accepted until it runs that plan or a successor, or accepts another.

Ballots are signed with the site's key, so that nobody else can block a change with a high round.
"""

from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache
from math import inf
from random import Random

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import DecodeError, Struct, msgpack

from skerry.model.errors import BadInput
from skerry.model.node_names import Kind, NodeId
from skerry.model.ports import DiskError, Link
from skerry.model.roll_call import RollCall
from skerry.site_plan import seal, transfer
from skerry.site_plan.labelled_disk import LabelledDisk
from skerry.site_plan.signed_plan import SignedPlan, digest_of, read_body
from skerry.site_plan.succession import are_in_line, check_acceptable
from skerry.site_plan.transfer import Downloads, Vote

_ASK_EVERY_S = 0.25
_ASKED_AT_ONCE = 128

_digest_of_held = lru_cache(maxsize=4)(digest_of)


class PlanBallot(Struct, frozen=True, array_like=True, order=True):
    """Ballots are ordered by their fields. So of a round's two, the one with a plan is the higher."""

    version: int  # the one after the stations' plan; a plan that joins a rival may have a higher one itself
    round: int
    proposer: bytes  # random, so that no two commands share a ballot
    body: bytes = b""  # the plan, as `SignedPlan.body`


@dataclass(frozen=True, slots=True)
class SignedBallot:
    ballot: PlanBallot
    digest: bytes
    data: bytes  # a seal, and the ballot

    @classmethod
    def sign(cls, ballot: PlanBallot, key: Ed25519PrivateKey) -> "SignedBallot":
        data = seal.sealed(
            seal.BALLOT_MARK, msgpack.encode(ballot), ballot.version, seal.PIECE_BYTES_MAX, key
        )
        return cls(ballot, digest_of(data), data)

    @classmethod
    def read(cls, data: bytes, site: str) -> "SignedBallot | None":
        """None unless it is a ballot of this site."""
        is_ballot = data.startswith(seal.BALLOT_MARK) and seal.is_sealed(data)
        if is_ballot and seal.seal_of(data).site == site and (contents := seal.contents_of(data)):
            with suppress(DecodeError):
                return cls(msgpack.decode(contents, type=PlanBallot), digest_of(data), data)
        return None


def majority(voters: int) -> int:
    return voters // 2 + 1


def needed_to_catch_up(voters: int) -> int:
    """So many other voters include one that remembers what any majority took, though some have lost disks.

    The failure bound is two lost disks among a ledger's replicas. With six, that is a third of the site's.
    """
    lost_disks = max(2, voters // 3)  # this station's is one of them
    return min(voters - 1, voters - majority(voters) + lost_disks)


class PlanAcceptor:
    """An induct station's part. It keeps its highest ballot on its disk, and the highest that has a plan."""

    def __init__(self, me: NodeId, disk: LabelledDisk, wire: Link, random: Random) -> None:
        self._me = me
        self._disk = disk
        self.wire = wire
        self._incarnation = 1 + random.getrandbits(62)
        self._downloads = Downloads(lambda said: (said.mark, said.site) == (seal.BALLOT_MARK, disk.site))
        self._considered: set[bytes] = set()  # the digests of the ballots fetched while it catches up
        self._heard: set[NodeId] = set()  # the stations whose ballots it has taken over
        self._caught_up_for = b""  # a plan's digest
        self._overtaken = (b"", b""), False  # an accepted ballot and a plan's digest, and the answer for them
        self._ask_at = -inf
        self._roll_call = RollCall(me, _ASKED_AT_ONCE)

    @property
    def versions(self) -> list[int]:
        """Those of the last ballots that it has promised and accepted, or 0."""
        return [seal.seal_of(data).version if seal.is_sealed(data) else 0 for data in self._disk.ballots]

    def is_overtaken(self, running: SignedPlan) -> bool:
        """Anybody can make a station ask this, so the answer is remembered."""
        if self._overtaken[0] != (key := (self._disk.ballots[1], running.digest)):
            accepted, is_rival = SignedBallot.read(key[0], running.site), False
            with suppress(BadInput):  # a plan of a later release only raises the protocol level
                is_rival = bool(accepted and not are_in_line(read_body(accepted.ballot.body), running.plan))
            self._overtaken = key, is_rival
        return self._overtaken[1]

    def catching_up(self, running: SignedPlan) -> bool:
        if self._caught_up_for != running.digest:
            voters = running.plan.existing(Kind.INDUCT).keys()
            if len(voters & self._heard) >= needed_to_catch_up(len(voters)):
                self._caught_up_for = running.digest
        return self._caught_up_for != running.digest

    def step(self, now: float, running: SignedPlan) -> None:
        if now >= self._ask_at and self.catching_up(running):
            self._ask_at = now + _ASK_EVERY_S
            request = transfer.encode(transfer.RequestBallots(running.site, self._incarnation, self._me))
            unheard = running.plan.existing(Kind.INDUCT).keys() - self._heard - {self._me}
            for station in sorted(self._roll_call.next_round(unheard)):
                self.wire.send(station, request)

    def answer(self, message: transfer.Message, running: SignedPlan) -> transfer.Message | None:
        match message:
            case transfer.RequestVote() if message.digest != self._vote(running).promised:
                fetch = self._downloads.resume(message.digest)
                is_known = message.digest == self._vote(running).accepted  # or anybody could keep two busy
                if is_known or message.holder not in running.plan.existing(Kind.INDUCT).keys() - {self._me}:
                    return fetch
                self.wire.send(message.holder, transfer.encode(fetch))
            case transfer.RequestVote():
                return self._vote(running, message.number)
            case transfer.RequestBallots() if message.site == running.site:
                return self._vote(running, message.number)
            case Vote() if message.number == self._incarnation and self.catching_up(running):
                known = {b"", *self._considered, *map(digest_of, self._disk.ballots)}
                for digest in (message.accepted, message.promised):
                    if digest not in known:
                        return self._downloads.resume(digest)
                self._heard.add(message.node)
            case transfer.FetchPiece() if message.digest != running.digest:
                held = (data for data in self._disk.ballots if _digest_of_held(data) == message.digest)
                return transfer.cut(next(held, b""), message)
            case transfer.Piece():
                if not isinstance(outcome := self._downloads.add(message), bytes):
                    return outcome
                if signed := SignedBallot.read(outcome, running.site):
                    with suppress(DiskError):
                        with suppress(BadInput):
                            self._take(signed, running)
                        if self.catching_up(running):
                            self._considered.add(signed.digest)
                    return self._vote(running)
        return None

    def plan_under(self, plan_seal: bytes) -> bytes | None:
        """The plan that it has accepted, in its signed form, if this is the true seal of that."""
        accepted = SignedBallot.read(self._disk.ballots[1], self._disk.site)
        data = plan_seal + accepted.ballot.body if accepted else b""
        return data if data and seal.contents_of(data) else None

    def _take(self, signed: SignedBallot, running: SignedPlan) -> None:
        """A plan is kept even if a higher ballot was promised. That is no vote, which goes to the highest
        ballot alone, and does no harm: any plan that is proposed after one was chosen is the same plan."""
        if signed.ballot.version <= running.version:
            return
        if signed.ballot.body:
            check_acceptable(self._me, running.plan, read_body(signed.ballot.body))
        held = filter(None, (SignedBallot.read(data, running.site) for data in self._disk.ballots))
        ballots = sorted([signed, *held], key=lambda one: one.ballot, reverse=True)
        # A join may ask about a later version while the vote on what follows this station's plan is open.
        plans = (one.data for one in ballots if one.ballot.body and one.ballot.version > running.version)
        overtaken = self._disk.ballots[1] if self.is_overtaken(running) else b""
        if (kept := [ballots[0].data, next(plans, overtaken)]) != self._disk.ballots:
            self._disk.keep_ballots(*kept)

    def _vote(self, running: SignedPlan, number: int = 0) -> Vote:
        promised, accepted = (data and _digest_of_held(data) for data in self._disk.ballots)
        caught_up_for = b"" if self.catching_up(running) else running.digest
        return Vote(self._me, promised, accepted, self._incarnation, number, caught_up_for)
