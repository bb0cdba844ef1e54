cimport cython

from skerry.auction.consensus.records cimport RecordStore
from skerry.model.flat cimport FlatTable, number_at

cdef double inf
cdef int KEY_BYTES, _MOST_REPEATED, _TIMES, _DIGEST

@cython.final
cdef class SendQueue:
    cdef readonly FlatTable unsent, repeating, _unconfirmed, _shown
    cdef readonly double repeat_s
    cdef RecordStore _store
    cdef long long _repeats

    cpdef add(self, keys)
    cdef ride(self, list keys, long long times)
    cdef confirm(self, long long neighbour)
    cdef list peek(self, Py_ssize_t most)
    cdef on_sent(self, list records, FlatTable weak, double repeat_s, long long rides)
    cdef _look_up(self, long long key, list records)
    cdef Py_ssize_t _next_doubtful(self, FlatTable weak, Py_ssize_t row)
