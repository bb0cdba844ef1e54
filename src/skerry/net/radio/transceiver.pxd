cimport cython

from skerry.model.flat cimport FlatTable, number_at
from skerry.net.radio.frame_auth cimport FrameMac
from skerry.net.radio.logical_clock cimport LogicalClock

cdef double LAST_TIME_S, _FRESH_S
cdef int OVERHEAD_BYTES, SERIAL_BITS, FRAME, PAYLOAD_AT, PAYLOAD_END, SENDER, SENT_S, _NONCE_BYTES

@cython.final
cdef class Transceiver:
    cdef public LogicalClock clock
    cdef public FlatTable heard, _heads
    cdef public FrameMac _mac
    cdef public object _broadcast, _count, _context, _random, _nonce
    cdef public bytes _key
    cdef public long long payload_bytes, revoked_in, _me, _mtu, _stamp
    cdef public bint _greeted, _asking, is_meeting
    cdef public double _nonce_until, _first_greeted_at, _greet_after, _greetings_paid_until
    cdef public dict _to_echo, _former_macs
    cdef public list stale_times_s

    cdef _follow_key(self, double now)
    cpdef send(self, bytes payload, double now)
    cpdef FlatTable sift(self, frames, double now)
    @cython.locals(end=Py_ssize_t, asks=bint)
    cdef bint _sift_one(self, Py_ssize_t place, bytes frame, double now)
    cdef _forget_heads(self, double logical_now_s)
    @cython.locals(now_ms=cython.longlong)
    cdef _transmit(self, bytes payload, double now, bint greeting)
