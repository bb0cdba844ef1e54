cdef class LogicalClock:
    cdef public object _ahead_s

    cpdef double at(self, double now)
    cpdef catch_up(self, double heard_s, double now)
