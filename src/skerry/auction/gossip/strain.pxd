cimport cython

cdef double inf, _GAIN, _TOLERANCE_S, _LEAST_RISE_S, _MOST_S

@cython.final
cdef class Strain:
    cdef public double late_s, alarm_at
    cdef double _last_s, _mean_s

    cpdef on_step(self, double now)
