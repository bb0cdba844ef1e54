"""How the induct stations agree on one plan for each version: single-decree Paxos.

An operator's command is the proposer (`rollout.py`), and each induct station is an acceptor. The command
sends two ballots of one round. The first has no plan: a station that takes it *promises* to take no lower
ballot. The second has a plan, which the station *accepts*: it keeps the plan on its disk, but doesn't run it.
Once a majority has accepted, the command releases the plan with its signature, and it spreads as any plan
does. A command that finds an accepted plan among the promises must propose that one instead of its own.

Ballots are signed with the site's key, so that nobody else can block a change with a high round.
"""

from contextlib import suppress
from dataclasses import dataclass

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec import DecodeError, Struct, msgpack

from skerry.model.errors import BadInput
from skerry.model.node_names import NodeId
from skerry.model.ports import DiskError
from skerry.site_plan.labelled_disk import LabelledDisk
from skerry.site_plan.signed_plan import SignedPlan, digest_of, read_body, site_of
from skerry.site_plan.succession import check_acceptable
from skerry.site_plan.transfer import Downloads, FetchPiece, Message, Piece, RequestVote, Vote, cut

_PURPOSE = b"skerry ballot\n"  # signed with each ballot, so that its signature is never that of a plan
_KEY_BYTES = 32
_CONTENTS_AT = _KEY_BYTES + 64


class PlanBallot(Struct, frozen=True, array_like=True, order=True):
    """Ballots are ordered by their fields. So of a round's two, the one with a plan is the higher."""

    version: int  # of the plan that is to be chosen
    round: int
    proposer: bytes  # random, so that no two commands share a ballot
    body: bytes = b""  # the plan, as `SignedPlan.body`


@dataclass(frozen=True, slots=True)
class SignedBallot:
    ballot: PlanBallot
    digest: bytes
    data: bytes  # the public key, the signature and the ballot

    @classmethod
    def sign(cls, ballot: PlanBallot, key: Ed25519PrivateKey) -> "SignedBallot":
        contents = msgpack.encode(ballot)
        data = key.public_key().public_bytes_raw() + key.sign(_PURPOSE + contents) + contents
        return cls(ballot, digest_of(data), data)

    @classmethod
    def read(cls, data: bytes, site: str) -> "SignedBallot | None":
        """None unless it is a ballot of this site."""
        signer, signature, contents = data[:_KEY_BYTES], data[_KEY_BYTES:_CONTENTS_AT], data[_CONTENTS_AT:]
        if site_of(signer) == site:
            with suppress(InvalidSignature, DecodeError):
                Ed25519PublicKey.from_public_bytes(signer).verify(signature, _PURPOSE + contents)
                return cls(msgpack.decode(contents, type=PlanBallot), digest_of(data), data)
        return None


class PlanAcceptor:
    """An induct station's part. All that it must remember is on its disk."""

    def __init__(self, me: NodeId, disk: LabelledDisk) -> None:
        self._me = me
        self._disk = disk
        self._downloads = Downloads()

    def answer(self, message: Message, running: SignedPlan) -> Message | None:
        match message:
            case RequestVote() if message.digest != self._vote().promised:
                return self._downloads.resume(message.digest)
            case RequestVote():
                return self._vote()
            case FetchPiece():
                held = (data for data in self._disk.ballots if digest_of(data) == message.digest)
                return cut(next(held, b""), message)
            case Piece():
                if not isinstance(outcome := self._downloads.add(message), bytes):
                    return outcome
                if signed := SignedBallot.read(outcome, running.site):
                    with suppress(BadInput, DiskError):
                        self._take(signed, running)
                    return self._vote()
        return None

    def _take(self, signed: SignedBallot, running: SignedPlan) -> None:
        ballot = signed.ballot
        promised, accepted = (SignedBallot.read(data, running.site) for data in self._disk.ballots)
        if ballot.version <= running.version or (promised and ballot <= promised.ballot):
            return
        if ballot.body:
            check_acceptable(self._me, running.plan, read_body(ballot.body))
            accepted = signed
        elif accepted and accepted.ballot.version < ballot.version:
            accepted = None  # that version has been chosen, or nobody would ask about a later one
        self._disk.keep_ballots(signed.data, accepted.data if accepted else b"")

    def _vote(self) -> Vote:
        promised, accepted = (data and digest_of(data) for data in self._disk.ballots)
        return Vote(self._me, promised, accepted)
