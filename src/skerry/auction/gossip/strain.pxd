cimport cython

cdef double inf, _AVERAGE_S, _LATELY_S, _LASTING_S, _TOLERANCE_S, _MOST_S, _RECENT_S

@cython.final
cdef class Strain:
    cdef public double late_s, lately_s, alarm_at
    cdef double _mean_s, _worst_s, _rang_at, _worst_at, _prompt_at

    cpdef on_step(self, double now)
