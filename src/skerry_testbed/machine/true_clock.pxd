cimport cython

from skerry_testbed.machine.system_calls cimport monotonic

cdef class TrueClock:
    cdef double[::1] _origin
    cdef double _latest

    @cython.locals(now=double)
    cpdef double now(self)

cdef class DriftingClock:
    cdef double _zero, _rate
