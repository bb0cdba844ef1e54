cimport cython

cdef long long _RADIO_MASK

@cython.final
cdef class BatchSieve:
    cdef unsigned char[::1] _wanted
    cdef long long[::1] _kept

    @cython.locals(
        numbers="const long long[::1]", count=Py_ssize_t, at=Py_ssize_t, first=Py_ssize_t, place=Py_ssize_t,
        frame_end=Py_ssize_t, size=Py_ssize_t, kept=Py_ssize_t, hearers=Py_ssize_t,
    )
    cpdef bytes sift(self, bytes batch)
