cimport cython

from skerry.auction.consensus.leases cimport interval_at

cdef Py_ssize_t _HEAD_BYTES, _BITMAP_BYTES, _BLOCK_BYTES, _BLOCKS

@cython.final
cdef class BidLeases:
    cdef readonly double advanced_s
    cdef public long long bidder
    cdef long long _interval
    cdef public list _bitmaps
    cdef readonly bytearray _grown
    cdef Py_ssize_t _next_block

    @cython.locals(size=Py_ssize_t, first=Py_ssize_t, number=Py_ssize_t)
    cpdef hear(self, bytes frame, Py_ssize_t at, Py_ssize_t end, double logical_now_s)
    @cython.locals(place=Py_ssize_t, turn=Py_ssize_t, block=Py_ssize_t)
    cpdef bytes block(self, double logical_now_s, bint quiet)
    @cython.locals(bitmap=bytearray)
    cdef bint _add(self, Py_ssize_t place, unsigned char bits)
    @cython.locals(interval=cython.longlong)
    cdef _advance(self, double logical_now_s)
