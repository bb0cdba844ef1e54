"""The keys of a site's links, and who can work out which.

Each node has one secret, an X25519 key, and the plan lists its public half.

- Two nodes derive the key of a link between them from their own two keys (static Diffie-Hellman, then HKDF).
  No third node can. Only two stations have a key for the wire, and only a robot and a station for a dock.
- A radio frame is for all who hear it, so the radio has one key. The plan carries it, wrapped for each robot
  and each induct station (RFC 3394). A node that is no longer in the plan can read the plan, but not the key.
- The *traffic key* is derived from the radio's. Where vehicles have scanners, eject stations get only that.

The radio's key is derived from the key that signs plans and from the plan's `radio_key_id`. So the operator
keeps one secret, and the radio's key stays the same from plan to plan until that id changes (`succession`).
Public-key work is done once for each peer, never for a message, but for the answers to an operator's command.
"""

from collections.abc import Sequence
from contextlib import suppress

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from cryptography.hazmat.primitives.keywrap import aes_key_unwrap, aes_key_wrap
from msgspec.structs import replace

from skerry.model.errors import MustStop
from skerry.model.node_names import Kind, NodeId, is_mirror, kind_of, name_of
from skerry.site_plan.signed_plan import SitePlan

KEY_BYTES = 32
_RADIO_KEY_BYTES = 16


class NodeKeyring:
    """A node's `Keyring` port. `secrets` may hold several keys, so that one can be changed with no stop."""

    def __init__(self, me: NodeId, secrets: Sequence[bytes], plan: SitePlan) -> None:
        self._me = me
        self._plan = plan
        self._keys: dict[tuple[str, NodeId], bytes] = {}
        listed = plan.nodes[me].public_key
        if (secret := next((secret for secret in secrets if public_key_of(secret) == listed), None)) is None:
            raise MustStop(
                f"holds no key that fits the public_key of {name_of(me)} in plan version {plan.version}. "
                f"Copy {name_of(me)}.key from the site's folder, or make one: `skerry keys new {name_of(me)}`"
            )
        self._secret = X25519PrivateKey.from_private_bytes(secret)
        self._own_key = b""

    def radio_key(self) -> bytes:
        """Empty for an eject station or a mirror, which take no part in the strategy."""
        return b"" if kind_of(self._me) is Kind.EJECT else self._unwrapped()

    def traffic_key(self) -> bytes:
        return self._unwrapped() if kind_of(self._me) is Kind.EJECT else _traffic_key(self._unwrapped())

    def _unwrapped(self) -> bytes:
        plan = self._plan
        if not (wrapped := plan.nodes[self._me].radio_key):
            return b""
        return aes_key_unwrap(_wrapping_key(self._secret, plan.wrapper_key, plan), wrapped)

    def key_for(self, link: str, peer: NodeId) -> bytes | None:
        if (key := self._keys.get((link, peer))) is None:
            robots = sum(kind_of(node) is Kind.ROBOT for node in (self._me, peer))
            if robots != (0 if link.endswith("wire") else 1) or peer == self._me or not self._plan.has(peer):
                return None
            if robots and is_mirror(max(self._me, peer)):  # it has no dock
                return None
            shared = _agree(self._secret, self._plan.nodes[peer].public_key)
            ends = b"".join(node.to_bytes(2) for node in sorted((self._me, peer)))
            key = self._keys[link, peer] = _derive(shared, b"link " + ends + link.encode())
        return key

    def own_key(self) -> bytes:
        self._own_key = self._own_key or _derive(self._secret.private_bytes_raw(), b"own")
        return self._own_key

    def answer_key(self, public_key: bytes) -> bytes:
        return answer_key(self._secret, public_key)


def answer_key(secret: X25519PrivateKey, public_key: bytes) -> bytes:
    """For a station's answers to a command (see `challenge`). Each end gives the other's public key."""
    return _derive(_agree(secret, public_key), b"answer")


def with_radio_key(plan: SitePlan, signing_secret: bytes) -> SitePlan:
    """The plan with the radio's key wrapped for each node that has a radio."""
    wrapper = X25519PrivateKey.from_private_bytes(_derive(signing_secret, b"wrapper"))
    radio_key = _derive(signing_secret, b"radio " + plan.radio_key_id)[:_RADIO_KEY_BYTES]
    nodes = dict(plan.nodes)
    for members, key in (plan.radios(), radio_key), (plan.with_traffic_key_alone(), _traffic_key(radio_key)):
        for node, member in members.items():
            wrapped = aes_key_wrap(_wrapping_key(wrapper, member.public_key, plan), key)
            nodes[node] = replace(member, radio_key=wrapped)
    return replace(plan, nodes=nodes, wrapper_key=wrapper.public_key().public_bytes_raw())


def public_key_of(secret: bytes) -> bytes:
    return X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()


def is_public_key(key: bytes) -> bool:
    """A few values give the same shared secret with every key. The library refuses those."""
    with suppress(ValueError):
        return bool(_agree(X25519PrivateKey.from_private_bytes(bytes(KEY_BYTES)), key))
    return False


def _traffic_key(radio_key: bytes) -> bytes:
    return _derive(radio_key, b"traffic")[:_RADIO_KEY_BYTES]


def _wrapping_key(secret: X25519PrivateKey, public_key: bytes, plan: SitePlan) -> bytes:
    return _derive(_agree(secret, public_key), b"wrap " + plan.radio_key_id)


def _agree(secret: X25519PrivateKey, public_key: bytes) -> bytes:
    return secret.exchange(X25519PublicKey.from_public_bytes(public_key))


def _derive(secret: bytes, purpose: bytes) -> bytes:
    return HKDF(SHA256(), KEY_BYTES, salt=None, info=b"skerry " + purpose).derive(secret)
