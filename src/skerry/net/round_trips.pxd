cimport cython

cdef long long _WRAP_MS, _NO_ECHO, _PEERS
cdef double _HELD_MAX_S, _PAUSE_S, _BACKLOG_S, _FIRST_LEAP_S, _LONGEST_S, _REMEMBERED_S, _RECENT_KEPT
cdef double _LEAST_REPEAT_S, _ROUND_TRIPS_A_REPEAT, _MERE_LOSS_S, _BACK_OFF, _BACKED_OFF_S, _ROUNDING_S

@cython.final
cdef class _Estimate:
    cdef double recent_s, longest_s, at

    cdef double faded_s(self, double now)

cdef _Estimate _UNKNOWN

@cython.final
cdef class RoundTrips:
    cdef bint _sleeps
    cdef double _now, _started_at, _backlog_until
    cdef public dict _held, _estimates
    cdef _Estimate _median

    @cython.locals(estimate=_Estimate, recent_s=double, backed_off_s=double)
    cpdef double repeat_s(self, double unanswered_s=*, peer=*)
    cpdef advance(self, double now)
    @cython.locals(came_at=double, held_s=double)
    cpdef bytes stamps_for(self, peer)
    @cython.locals(now=double, age_ms=cython.longlong, before=_Estimate, sample_s=double, kept=double, last_s=double)
    cpdef on_stamps(self, peer, stamp, long long echo)
    cdef long long _stamp(self)
    @cython.locals(one=_Estimate, recent_s=list, longest_s=list)
    cdef _Estimate _usual(self)
