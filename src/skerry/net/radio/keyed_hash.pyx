# cython: overflowcheck=False, cdivision=True
"""What `keyed_hash.py` does, by RFC 7693. With `hashlib`, each frame that was heard made four objects."""

from cpython.bytes cimport PyBytes_AS_STRING, PyBytes_FromStringAndSize
from libc.string cimport memcpy, memset

ctypedef unsigned long long word

cdef enum:
    HEAD_BYTES = 8
    TAG_BYTES = 8
    KEY_BYTES = 64
    BLOCK_BYTES = 128

cdef word[8] START = [
    0x6A09E667F3BCC908, 0xBB67AE8584CAA73B, 0x3C6EF372FE94F82B, 0xA54FF53A5F1D36F1,
    0x510E527FADE682D1, 0x9B05688C2B3E6C1F, 0x1F83D9ABFB41BD6B, 0x5BE0CD19137E2179,
]
# The order in which each round takes the block's sixteen words, one to a hexadecimal digit.
cdef word[10] ORDERS = [
    0x0123456789ABCDEF, 0xEA489FD61C02B753, 0xB8C052FDAE367194, 0x7931DCBE265A40F8, 0x905724AFE1BC683D,
    0x2C6A0B834D75FE19, 0xC51FED4A0763928B, 0xDB7EC13950F4862A, 0x6FE9B308C2D714A5, 0xA2847615FB9E3CD0,
]


cdef class KeyedHash:
    def __init__(self, bytes key):
        assert len(key) == KEY_BYTES
        memcpy(self._keyed, START, sizeof(START))
        self._keyed[0] ^= 0x01010000 | KEY_BYTES << 8 | TAG_BYTES
        compress(self._keyed, key, KEY_BYTES, BLOCK_BYTES, False)

    cpdef bytes seal(self, unsigned long long head, bytes payload):
        cdef Py_ssize_t at, size = HEAD_BYTES + len(payload)
        frame = PyBytes_FromStringAndSize(NULL, size + TAG_BYTES)
        cdef unsigned char *data = <unsigned char *>PyBytes_AS_STRING(frame)
        for at in range(HEAD_BYTES):
            data[at] = head >> 8 * (HEAD_BYTES - 1 - at)
        memcpy(data + HEAD_BYTES, PyBytes_AS_STRING(payload), size - HEAD_BYTES)
        cdef word tag = tag_of(self._keyed, data, size)
        for at in range(TAG_BYTES):
            data[size + at] = tag >> 8 * at
        return frame

    cpdef bint is_sealed(self, bytes frame):
        """The tags are compared as whole words, so the time tells nothing of where they differ."""
        cdef Py_ssize_t size = len(frame) - TAG_BYTES
        cdef const unsigned char *data = <const unsigned char *>PyBytes_AS_STRING(frame)
        return size >= HEAD_BYTES and tag_of(self._keyed, data, size) == word_at(data + size)


cdef word tag_of(const word *keyed, const unsigned char *data, Py_ssize_t size) noexcept:
    """`size` is above 0, or the key's block would have been the last."""
    cdef word[8] state
    cdef Py_ssize_t at = 0
    memcpy(state, keyed, sizeof(state))
    while size - at > BLOCK_BYTES:
        compress(state, data + at, BLOCK_BYTES, at + 2 * BLOCK_BYTES, False)
        at += BLOCK_BYTES
    compress(state, data + at, size - at, size + BLOCK_BYTES, True)
    return state[0]


cdef void compress(word *state, const unsigned char *data, size_t size, word hashed_bytes, bint is_last) noexcept:
    cdef unsigned char[BLOCK_BYTES] block
    cdef word[16] v, m
    cdef word order
    cdef int at
    memset(block, 0, BLOCK_BYTES)
    memcpy(block, data, size)
    for at in range(16):
        m[at] = word_at(block + 8 * at)
    memcpy(v, state, sizeof(START))
    memcpy(v + 8, START, sizeof(START))
    v[12] ^= hashed_bytes
    if is_last:
        v[14] = ~v[14]
    for at in range(12):
        order = ORDERS[at % 10]
        mix(v, 0, 4, 8, 12, m, order >> 56)
        mix(v, 1, 5, 9, 13, m, order >> 48)
        mix(v, 2, 6, 10, 14, m, order >> 40)
        mix(v, 3, 7, 11, 15, m, order >> 32)
        mix(v, 0, 5, 10, 15, m, order >> 24)
        mix(v, 1, 6, 11, 12, m, order >> 16)
        mix(v, 2, 7, 8, 13, m, order >> 8)
        mix(v, 3, 4, 9, 14, m, order)
    for at in range(8):
        state[at] ^= v[at] ^ v[at + 8]


cdef inline void mix(word *v, int a, int b, int c, int d, const word *m, unsigned char pair) noexcept:
    v[a] += v[b] + m[pair >> 4]
    v[d] = rotated(v[d] ^ v[a], 32)
    v[c] += v[d]
    v[b] = rotated(v[b] ^ v[c], 24)
    v[a] += v[b] + m[pair & 15]
    v[d] = rotated(v[d] ^ v[a], 16)
    v[c] += v[d]
    v[b] = rotated(v[b] ^ v[c], 63)


cdef inline word rotated(word value, int bits) noexcept:
    return value >> bits | value << 64 - bits


cdef inline word word_at(const unsigned char *data) noexcept:
    """Its lowest byte comes first. Compilers make one load of this."""
    return (
        <word>data[0] | <word>data[1] << 8 | <word>data[2] << 16 | <word>data[3] << 24
        | <word>data[4] << 32 | <word>data[5] << 40 | <word>data[6] << 48 | <word>data[7] << 56
    )
