cdef int ITEM_FRAMING_BYTES, UNREACHABLE_HOPS, _TRIES, _TRIES_AT_LAST_HOP, _REMEMBERED, _SERIALS_BEHIND
cdef double _RETRY_S, _KEEP_S

cdef class ReportRelay:
    cdef public dict _newest, _pending

    cpdef add(self, bytes report, double logical_now_s)
    cpdef receive(self, reports, hops, sender_hops, bint relays, double logical_now_s)
    cpdef list take(self, room_bytes, hops, double logical_now_s)
    cpdef list collect(self)

cdef bint _is_behind(bytes report, bytes other)
