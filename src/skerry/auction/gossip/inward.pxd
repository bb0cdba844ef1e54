cimport cython

from skerry.auction.gossip.waves cimport Waves

cdef double inf, _RETRY_ROUND_TRIPS
cdef long long MOST_IN_A_CALL, NO_DEPTH, _MOST_GATHERED, _REMEMBERED, _TRIES, _TRIES_A_PARENT

@cython.final
cdef class Inward:
    cdef readonly double call_s, release_s
    cdef readonly list waiting, _to_acknowledge, _gathered
    cdef readonly dict _passed
    cdef Waves _waves
    cdef long long _me, _parent, _tries, _wave
    cdef double _retry_s

    cpdef carry(self, bytes record, double logical_now_s)
    cpdef on_called(self, long long caller, list records, double logical_now_s)
    cpdef on_overheard(self, long long caller, long long depth, list records, double logical_now_s)
    cpdef tuple next_call(self, Py_ssize_t most, double round_trip_s, double logical_now_s)
    cpdef list release(self)
    cdef _take_wave(self)
    cdef _gather(self, list records, double until_s)
    cdef _remember(self, bytes record, long long taker)
