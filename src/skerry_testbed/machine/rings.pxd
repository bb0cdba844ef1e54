cimport cython

from skerry_testbed.machine.system_calls cimport SharedBytes, keep_order

cdef long long _HEAD_BYTES

@cython.final
cdef class Rings:
    cdef readonly long long count
    cdef readonly double stamp
    cdef readonly long long[::1] written, read, refused
    cdef long long _mask, _longest_bytes, _stride
    cdef SharedBytes _bytes
    cdef long long[::1] _lengths, _skipped_to
    cdef double[::1] _stamps

    @cython.locals(size=cython.longlong, at=cython.longlong, end=cython.longlong, place=cython.longlong)
    cpdef bint put(self, long long ring, bytes data, double stamp) except -1
    @cython.locals(size=cython.longlong, at=cython.longlong, place=cython.longlong)
    cpdef bytes take(self, long long ring)
    cpdef list take_all(self, long long ring)
    @cython.locals(ring=cython.longlong)
    cpdef Py_ssize_t next_unread(self, Py_ssize_t first) except -1
