cimport cython

cdef class TrueClock:
    cdef double[::1] _origin
    cdef object _monotonic
    cdef double _latest

    @cython.locals(now=double)
    cpdef double now(self)

cdef class DriftingClock:
    cdef object _monotonic
    cdef double _zero, _rate
