"""How the operator signs a plan or a ballot, so that each piece of it can be checked by itself.

The contents are cut into pieces, which are the leaves of a Merkle tree. The *seal* stands before the
contents, and is the operator's signature over that tree's root and over a hash of the whole. It travels as
piece 0, and every other piece comes with the hashes that lead from it to the root.
"""

import struct
from functools import lru_cache
from hashlib import blake2b
from typing import NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from skerry.model.formats import FORMAT

PLAN_MARK, BALLOT_MARK = b"skerry site plan\n", b"skerry plan vote\n"
"""A seal begins with one of these, so that a ballot's signature is never that of a plan."""

SEALED_FORMATS = range(2, FORMAT + 1)

PIECE_BYTES_MAX = 1024
PIECES_MAX = 4096
_HASH_BYTES = 12
_SIGNED = struct.Struct(f">{len(PLAN_MARK)}sB32sQH{_HASH_BYTES + 2}s32s")
SEAL_BYTES = _SIGNED.size + 64


class Seal(NamedTuple):
    mark: bytes
    format: int
    signer: bytes  # a public key
    version: int  # of the plan
    room: int  # for a piece and its path, in bytes
    root: bytes
    contents_hash: bytes

    @property
    def site(self) -> str:
        return site_of(self.signer)


def sealed(
    mark: bytes, contents: bytes, version: int, room: int, key: Ed25519PrivateKey, format: int = FORMAT
) -> bytes:
    pieces, levels = _tree(contents, room)
    root = root_of(b"", 0, len(pieces), _path(levels, 0))
    signer = key.public_key().public_bytes_raw()
    signed = _SIGNED.pack(mark, format, signer, version, room, root, _hash_all(contents))
    return signed + key.sign(signed) + contents


def is_sealed(data: bytes) -> bool:
    """This checks no signature."""
    is_marked = data.startswith((PLAN_MARK, BALLOT_MARK)) and len(data) >= SEAL_BYTES
    return is_marked and data[len(PLAN_MARK)] in SEALED_FORMATS


def seal_of(data: bytes) -> Seal:
    """What the seal says, true or not."""
    return Seal(*_SIGNED.unpack_from(data))


def has_true_seal(data: bytes) -> bool:
    try:
        signer = Ed25519PublicKey.from_public_bytes(seal_of(data).signer)
        signer.verify(data[_SIGNED.size : SEAL_BYTES], data[: _SIGNED.size])
    except InvalidSignature:
        return False
    return True


def contents_of(data: bytes) -> bytes | None:
    """None unless the seal's signer has signed them."""
    contents = data[SEAL_BYTES:]
    return contents if seal_of(data).contents_hash == _hash_all(contents) and has_true_seal(data) else None


def site_of(public_key: bytes) -> str:
    return blake2b(public_key, digest_size=12, person=b"site id").hexdigest()


def piece_at(data: bytes, index: int) -> tuple[int, bytes, bytes] | None:
    """The number of pieces, this one, and its path. What has no seal has no pieces."""
    if not is_sealed(data):
        return None
    pieces, levels = _tree_of(data)
    if not 0 <= index < len(pieces):
        return None
    if index == 0:
        return len(pieces), data[:SEAL_BYTES], b""
    return len(pieces), pieces[index], _path(levels, index)


def root_of(piece: bytes, index: int, count: int, path: bytes) -> bytes:
    """It covers the count too."""
    below = _hash(piece, b"leaf")
    for height in range((count - 1).bit_length()):
        sibling = path[height * _HASH_BYTES :][:_HASH_BYTES]
        below = _hash(sibling + below if index >> height & 1 else below + sibling, b"pair")
    return below + count.to_bytes(2)


@lru_cache(maxsize=4)
def _tree_of(data: bytes) -> tuple[list[bytes], list[list[bytes]]]:
    return _tree(data[SEAL_BYTES:], seal_of(data).room)


def _tree(contents: bytes, room: int) -> tuple[list[bytes], list[list[bytes]]]:
    """The pieces, with an empty one in the seal's place, and the hashes of each level below the root."""
    for height in range(PIECES_MAX.bit_length()):
        size = min(PIECE_BYTES_MAX, room - height * _HASH_BYTES)
        if size * (2**height - 1) >= len(contents):
            break
    pieces = [b""] + [contents[start : start + size] for start in range(0, len(contents), size)]
    level = [_hash(piece, b"leaf") for piece in pieces + [b""] * (2**height - len(pieces))]
    levels = []
    while len(level) > 1:
        levels.append(level)
        # A plan that has too many pieces to travel can still be signed.
        level = [_hash(b"".join(level[at : at + 2]), b"pair") for at in range(0, len(level), 2)]
    return pieces, levels


def _path(levels: list[list[bytes]], index: int) -> bytes:
    return b"".join(b"".join(level[(index >> height) ^ 1 :][:1]) for height, level in enumerate(levels))


def _hash(data: bytes, kind: bytes) -> bytes:
    return blake2b(data, digest_size=_HASH_BYTES, person=kind).digest()


def _hash_all(contents: bytes) -> bytes:
    return blake2b(contents, digest_size=32, person=b"contents").digest()
