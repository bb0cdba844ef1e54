"""How a command knows that an answer is a station's own, and was made for this very request.

The command sends each datagram inside a `Challenge`, with an X25519 key that it has made for that datagram.
The station puts each answer inside a `Response`, with a tag over the request and the answer. The tag's key
follows from the challenge's key and the station's own (`link_keys`), whose public half is in the signed plan.

So a stranger can't make an answer, nor use one from an earlier step or for a request of their own. The
command needs no secret of the site's. Anybody may send a challenge: it proves nothing about its sender.

A station that catches up (`plan_vote.py`) must not believe a stranger's vote either. Its request has a random
number, which the vote repeats, and the two stations share a key. So a tag on the vote is enough.
"""

import hmac
from collections.abc import Callable
from contextlib import suppress

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from skerry.model.node_names import NodeId
from skerry.site_plan import transfer
from skerry.site_plan.link_keys import NodeKeyring, answer_key
from skerry.site_plan.rollout import Rollout
from skerry.site_plan.transfer import Challenge, PlanStamp, Response, Vote

_TAG_BYTES = 16


def respond(keyring: NodeKeyring, challenge: Challenge, answer: bytes) -> bytes:
    """The station's part."""
    tag = b""
    with suppress(ValueError):  # the challenge has no usable key
        tag = _tag(keyring.answer_key(challenge.public_key), challenge.request, answer)
    return transfer.encode(Response(challenge.public_key, answer, tag))


def tagged(vote: Vote, keyring: NodeKeyring, peer: NodeId) -> Vote:
    """`peer` is the other of the two stations. The tag is empty if the plan lacks that."""
    key, vote = keyring.key_for("wire", peer), replace(vote, tag=b"")
    return replace(vote, tag=_tag(key, b"vote", transfer.encode(vote))) if key else vote


def is_authentic(vote: Vote, keyring: NodeKeyring) -> bool:
    return bool(vote.tag) and hmac.compare_digest(vote.tag, tagged(vote, keyring, vote.node).tag)


class Challenger:
    """The command's part, for one step of a `Rollout`. `secret` is random, and new for each step."""

    def __init__(self, rollout: Rollout, secret: bytes) -> None:
        self._rollout = rollout
        self._secret = secret
        self._requests: dict[bytes, tuple[bytes, X25519PrivateKey]] = {}  # by their challenges' public keys
        self._challenges: dict[bytes, bytes] = {}  # by their requests, many of which go to every station

    def challenge(self, request: bytes) -> bytes:
        if request not in self._challenges:
            secret = X25519PrivateKey.from_private_bytes(hmac.digest(self._secret, request, "sha256"))
            public_key = secret.public_key().public_bytes_raw()
            self._requests[public_key] = request, secret
            self._challenges[request] = transfer.encode(Challenge(public_key, request))
        return self._challenges[request]

    def answer(self, datagram: bytes, reply: Callable[[bytes], object]) -> None:
        """As `Rollout.answer`, which gets a stamp or a vote only if it is its station's."""

        def send(request: bytes) -> None:
            reply(self.challenge(request))

        match response := transfer.decode(datagram):
            case Response() if response.public_key in self._requests:
                message = transfer.decode(response.answer)
                # A plan or a ballot is believed for its signature, so its pieces need no proof.
                if not isinstance(message, PlanStamp | Vote) or self._is_proven(message, response):
                    self._rollout.answer(response.answer, send)
                elif isinstance(message, PlanStamp):
                    self._rollout.hear_unproven(message, send)

    def _is_proven(self, message: PlanStamp | Vote, response: Response) -> bool:
        """A stamp needs the station's key in the plan that it names, and a vote its key in a newest plan.

        So a key that a plan has replaced can neither vote nor claim to run that plan.
        """
        if isinstance(message, Vote):
            plans = self._rollout.heads()
        elif self._rollout.stamps.get(message.node) == message:  # it has been proven before
            return True
        else:
            plans = [signed for signed in self._rollout.plans.values() if signed.digest == message.digest]
        request, secret = self._requests[response.public_key]
        members = (signed.plan.nodes[message.node] for signed in plans if signed.plan.has(message.node))
        keys = (answer_key(secret, member.public_key) for member in members)
        return any(hmac.compare_digest(response.tag, _tag(key, request, response.answer)) for key in keys)


def _tag(key: bytes, request: bytes, answer: bytes) -> bytes:
    return hmac.digest(key, len(request).to_bytes(4) + request + answer, "sha256")[:_TAG_BYTES]
