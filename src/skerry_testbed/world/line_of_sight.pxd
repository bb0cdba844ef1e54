cimport cython

@cython.final
cdef class Shelving:
    cdef long long[::1] _starts, _crossed, _keys
    cdef float[::1] _lengths_m
    cdef unsigned char[::1] _steel
    cdef long long _centre
    cdef double _cost

    @cython.locals(row=Py_ssize_t, at=Py_ssize_t, steel_m=double)
    cdef double used_m(self, long long a, long long b, double line_m, double most_m)
