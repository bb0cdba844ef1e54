cimport cython

from skerry.runtime.poller cimport Poller

cdef double _SLOW_STEP_S, _LATE_S, _SLACK, _LONGEST_SLACK_S, _CHORES_WAIT_S, LONGEST_WAIT_S, inf
cdef int _SERVER_TURNS, _RADIO, _SERVER, _WORKERS, _FIRST_FEED

@cython.final
cdef class StationLoop:
    cdef Poller _poller
    cdef list _groups, _chores
    cdef object _step_node, _follow_up, _take_results, _drain_radio, _rest_after, _clock, _late_s
    cdef double _slack_s, _wake_at, _chores_at, _rest_until, _slack_until
    cdef int _server_turns
    cdef public bint needs_step, server_has_work

    @cython.locals(now=double, until=double, alarm_at=double, due=double, wait_s=double, rests=bint, ready=int)
    cpdef run_for(self, double at_most_s)
    @cython.locals(now=double, fed=bint, woken=bint, rings=bint, place=int)
    cdef _attend(self, int ready, double alarm_at)
    @cython.locals(now=double, ended_at=double, rest_s=double)
    cpdef step(self, bint woken, bint rings)
    @cython.locals(least_s=double)
    cdef _note_lateness(self, double late_s)
    @cython.locals(at=double, period_s=double)
    cdef _do_chores(self, double now)
