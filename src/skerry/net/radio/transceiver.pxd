cimport cython

from skerry.net.radio.frame_auth cimport Opened
from skerry.net.radio.logical_clock cimport LogicalClock

cdef double LAST_TIME_S

cdef class Transceiver:
    cdef public LogicalClock clock
    cdef public object _radio, _count, _context, _random, _mac, _open, _open_several, _key, _nonce
    cdef public long long payload_bytes, _me, _mtu, _stamp
    cdef public bint _greeted, _asking
    cdef public double _nonce_until, _greet_after, _greetings_paid_until, _forget_at_s
    cdef public dict _to_echo, _former_macs
    cdef public list stale_times_s
    cdef public set with_newer_key, _heads, _older_heads

    cpdef follow_key(self, double now)
    cpdef send(self, bytes payload, double now)
    @cython.locals(frame=bytes, opened=Opened, head=object, sent_s=double)
    cpdef list receive(self, frames, double now)
    cdef _transmit(self, bytes payload, double now, bint greeting)
