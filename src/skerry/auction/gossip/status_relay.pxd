cimport cython

from skerry.auction.gossip.codec cimport Draft
from skerry.model.flat cimport FlatTable, number_at

cdef int ITEM_FRAMING_BYTES, REPORTS, UNREACHABLE_HOPS, _TRIES, _TRIES_AT_LAST_HOP, _REMEMBERED, _SERIALS_BEHIND
cdef int _HEAD_BYTES, _MOST_BYTES, _SERIAL, _REPORT, _EXPIRES_S, _TRIED, _DUE_S
cdef double _RETRY_S, _KEEP_S

@cython.final
cdef class ReportRelay:
    cdef readonly FlatTable _newest, _pending

    cpdef receive(
        self, bytes frame, Py_ssize_t at, Py_ssize_t end, int hops, int sender_hops, bint relays, double logical_now_s
    )
    cpdef Py_ssize_t fill(self, Draft draft, Py_ssize_t room_bytes, int hops, double logical_now_s)
    cpdef list collect(self)
    cdef _take_over(self, bytes data, Py_ssize_t at, Py_ssize_t end, double logical_now_s)
    cdef bint _is_behind(self, long long serial, Py_ssize_t row)
