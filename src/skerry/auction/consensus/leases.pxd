cimport cython

from skerry.auction.consensus.records cimport RecordStore
from skerry.model.flat cimport as_bytes, number_at

cdef double LEASE_S, _HALTED_LEASE_S, _INTERVAL_S
cdef int RECORD_BYTES, _BLOCK_BYTES, _INTERVALS_KEPT, _HALTED_INTERVALS_KEPT, _SLOTS, _BLOCK_ROBOTS, _BLOCKS

cpdef long long interval_at(double logical_now_s)
cpdef long long first_lease(double logical_now_s, bint halted)

cdef class HeartbeatBitmap:
    cdef public long long interval
    cdef public RecordStore _store
    cdef public dict _keys
    cdef unsigned char[26] _joined

    cpdef bint vouches_for(self, int robot, bint halted)
    @cython.locals(record=bytes, interval=cython.longlong, block=int, bit=int)
    cpdef long long expiry(self, int robot, bint halted)
    @cython.locals(block=int, remainder=int, interval=cython.longlong, kept=bint, is_new=bint, at=int, known=int)
    cpdef bint merge(self, bytes record, double logical_now_s)
