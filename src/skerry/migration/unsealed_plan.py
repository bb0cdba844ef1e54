"""Reads a plan that version 0.1.0 signed. No node has the key to sign it anew, so it stays as it is.

It is a line that says what it is, the format, the site's public key, a signature and the compressed plan. It
has no seal (`site_plan/seal.py`), so it is read from files and disks, but never passed from node to node.
"""

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

_HEAD = b"skerry site plan\n\x01"
_SIGNATURE_AT = len(_HEAD) + 32
_BODY_AT = _SIGNATURE_AT + 64


def body_of(data: bytes) -> bytes | None:
    """None unless the key that it names has signed it."""
    try:
        signer = Ed25519PublicKey.from_public_bytes(data[len(_HEAD) : _SIGNATURE_AT])
        signer.verify(data[_SIGNATURE_AT:_BODY_AT], data[: len(_HEAD)] + data[_BODY_AT:])
    except InvalidSignature:
        return None
    return data[_BODY_AT:]
