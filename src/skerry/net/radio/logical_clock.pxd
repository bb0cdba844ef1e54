cimport cython

cdef double _LAST_TIME_S

@cython.final
cdef class LogicalClock:
    cdef public double _ahead_s
    cdef bint _is_set

    cpdef double at(self, double now)
    cpdef catch_up(self, double heard_s, double now)
