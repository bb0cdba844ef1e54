cimport cython

cdef double _HALF_LIFE_S, _CALM_S

@cython.final
cdef class Churn:
    cdef readonly double calm_ended_s, _count, _renamed_s

    cdef on_renaming(self, double logical_now_s)
    cpdef double at(self, double logical_now_s)
