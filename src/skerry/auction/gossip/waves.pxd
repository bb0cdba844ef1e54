cimport cython

cdef double inf, _RECENT_S, _BUSY_GAIN, _CALM_SHARE, _OLDEST_S, _MOST_AGE_S, _AGE_GAIN, _INWARD_S, _INWARD_AGES
cdef double _LATE_FOR_A_TICK_S
cdef long long NO_DEPTH, NOBODY, _WAVE_WEIGHT, _PARENTS, _STRICT_TURNS, _RANKS, _TICKS_SENT, _MOST_LEFT_OUT

@cython.final
cdef class Waves:
    cdef readonly long long number
    cdef readonly double tick_s, recent_until_s, longer_s
    cdef long long _me, _weighed, _depth, _rank, _news_tick, _given_up
    cdef double _wave_s, _busy_share, _share, _late_s, _age_s
    cdef bint _is_busy
    cdef long long[4] _parents, _depths

    cpdef long long depth(self, double logical_now_s)
    cpdef bint are_on(self, double logical_now_s)
    cpdef long long parent(self, long long turn)
    @cython.locals(latest=cython.longlong, number=cython.longlong)
    cpdef on_frame(self, long long sender, long long sent_number, long long depth, double sent_s, double logical_now_s)
    cpdef long long on_records(self, long long records, double logical_now_s)
    cpdef on_news(self, double logical_now_s)
    cpdef on_tick(self, double logical_now_s)
    cdef bint _may_be_root(self, double logical_now_s)
    cdef double _share_at(self, long long tick)
    cdef long long _tick_at(self, double logical_now_s)
    cpdef set_lateness(self, double late_s)
    cpdef double brought_s(self, double logical_now_s)
    cdef bint _is_better(self, long long number, double logical_now_s)
    cdef double _tick_s_of(self, long long number)
    cdef _follow(self, long long number, long long depth, double logical_now_s)
    cdef _note_parent(self, long long sender, long long depth)
