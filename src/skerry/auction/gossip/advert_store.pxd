from skerry.auction.gossip.codec cimport Draft
from skerry.model.flat cimport FlatTable, number_at

cdef int ADVERTS, ITEM_FRAMING_BYTES, LEAST_ITEM_BYTES, _MOST_WAITING, _COPIES, _RECENT, _HEAD_BYTES

cdef class AdvertStore:
    cdef readonly FlatTable held, _waiting
    cdef Py_ssize_t _string_column
    cdef long long[127] _recent

    cpdef bytes own(self, long long source)
    cdef bytes packed(self, Py_ssize_t row)
    cdef hear(self, bytes frame, Py_ssize_t at, Py_ssize_t end, bint relays, double logical_now_s)
    cdef pass_on(self, bytes packed)
    cdef fill(self, Draft draft, Py_ssize_t room_bytes, double enough_copies)
    cdef Py_ssize_t hold(self, bytes data, Py_ssize_t at, Py_ssize_t end) except -1
    cdef bint _merge(self, bytes data, Py_ssize_t at, Py_ssize_t end, double logical_now_s)
    cdef _queue(self, long long source)
    cdef bint weigh(self, bytes data, Py_ssize_t at, Py_ssize_t end, Py_ssize_t row, double logical_now_s)
    cpdef list refresher(self, double logical_now_s)
    cdef bytes lease_block(self, double logical_now_s, bint quiet)
    cpdef expire(self, double logical_now_s)
