cimport cython

from skerry.auction.gossip.waves cimport Waves

cdef double inf, _RETRY_ROUND_TRIPS, _WAVE_DUE_S
cdef long long KEY_BYTES, NO_DEPTH, _MOST_IN_A_CALL, _MOST_GATHERED, _REMEMBERED, _TRIES, _TRIES_A_PARENT

@cython.final
cdef class Inward:
    cdef readonly double due_s, overdue_s
    cdef readonly long long callee
    cdef readonly list waiting, _to_acknowledge, _gathered
    cdef readonly dict _passed, _written
    cdef public str why
    cdef Waves _waves
    cdef long long _me, _tries
    cdef double _retry_s, _gathered_s

    cpdef await_wave(self, bytes record, double logical_now_s)
    cpdef carry(self, bytes record, double logical_now_s)
    cpdef on_called(self, list records, long long caller_depth, double logical_now_s)
    cpdef on_overheard(self, long long sender, list records, long long depth, double logical_now_s)
    cpdef tuple next_call(self, double round_trip_s, double logical_now_s)
    @cython.locals(due_s=double)
    cpdef list release(self, double logical_now_s)
    cdef _gather(self, list records, double until_s)
    cdef _remember(self, bytes record)
