cimport cython

cdef unsigned long long _LOW_HALF

@cython.final
cdef class Fades:
    cdef unsigned long long _mask, _shift
    cdef unsigned long long[::1] _keys
    cdef unsigned char[::1] _clear
    cdef double _tick_s

    @cython.locals(
        low_a=cython.ulonglong, low_b=cython.ulonglong, high=cython.ulonglong, tick=cython.ulonglong,
        place=cython.ulonglong,
    )
    cpdef bint clear(self, long long a, long long b, double fade_time_s)
