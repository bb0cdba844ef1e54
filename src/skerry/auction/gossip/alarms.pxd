cimport cython

cdef double inf, _AVERAGE_S, _MOST_S, _RECENT_S

@cython.final
cdef class Alarms:
    cdef public double late_s, due_at
    cdef double _worst_s, _rang_at, _worst_at

    cpdef on_step(self, double now)
