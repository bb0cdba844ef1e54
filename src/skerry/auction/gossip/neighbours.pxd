cimport cython

from skerry.model.flat cimport Dice, FlatTable, as_bytes, bits_in

cdef double _REMEMBERED_S, _RESIGNING_CHANCE, _NEVER, _VERY_LATE_S, _MARK_S, _MARK_COUNTS_S, _MARKS_KEPT_S
cdef Py_ssize_t _UNREACHABLE_HOPS, _FEW, _HIDDEN, _WORDS, _MARK_SHIFT, _MOST_MARK, _HOPS_MASK
cdef Py_ssize_t _HELLO_AT, _RELAYED_AT, _HOPS, _MARK, _IS_QUIET, _IS_STRONG, _RELAYS, _BITMAP

@cython.final
cdef class Neighbours:
    cdef Dice _dice
    cdef readonly long long count, hops
    cdef long long _shared_relays, _spare_relays, _least_relays
    cdef readonly bint quiet, _is_station
    cdef readonly FlatTable weak, _heard
    cdef readonly double _airtime_share, _airtime_bytes_s, bytes_s, late_s, _marked_at
    cdef long long[5] _relays, _reached
    cdef unsigned char[257] _hello

    cdef double turns_s(self, Py_ssize_t frame_bytes)
    cpdef on_frame(self, long long sender, bytes frame, Py_ssize_t at, Py_ssize_t end, bint quiet, double now)
    cpdef bint is_strong(self, long long neighbour)
    cpdef bint is_quiet(self, long long neighbour)
    cpdef bint is_deaf(self, long long neighbour)
    @cython.locals(needless=bint)
    cpdef bytes hello(self, Py_ssize_t most_bytes, double now, double own_late_s=*, bint may_mark=*)
    cdef _weigh_marks(self, long long own_mark, bint are_sent, double now)
    cdef bint _is_known(self, Py_ssize_t row)
    cdef bint _is_relay(self, Py_ssize_t row)
    cdef Py_ssize_t _forget(self, double since)
    cdef Py_ssize_t _weigh_links(self)
    cdef bint _are_relays_connected(self)

cpdef long long hops_in(long long first_of_hello)
cdef long long _mark_of(double late_s)
cdef unsigned char _tag_of(long long node)
cdef Py_ssize_t _word_of(unsigned char tag)
@cython.locals(one=cython.longlong)
cdef long long _bit_of(unsigned char tag)
