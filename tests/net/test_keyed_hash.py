"""The compiled build has a BLAKE2b of its own, which must equal the library's."""

from hashlib import blake2b
from random import Random

from skerry.net.radio.keyed_hash import KeyedHash


def test_a_tag_is_the_librarys_keyed_blake2b_whatever_the_length() -> None:
    random = Random(1)
    for size in range(1300):
        key, head, payload = random.randbytes(64), random.getrandbits(64), random.randbytes(size)
        body = head.to_bytes(8) + payload
        frame = body + blake2b(body, key=key, digest_size=8).digest()
        assert KeyedHash(key).seal(head, payload) == frame and KeyedHash(key).is_sealed(frame)


def test_a_frame_with_any_bit_changed_or_any_end_cut_off_is_not_sealed() -> None:
    keyed = KeyedHash(bytes(range(64)))
    frame = keyed.seal(7, bytes(range(200)))
    changed = [(int.from_bytes(frame) ^ 1 << bit).to_bytes(len(frame)) for bit in range(8 * len(frame))]
    assert not any(map(keyed.is_sealed, changed + [frame[:size] for size in range(len(frame))]))
