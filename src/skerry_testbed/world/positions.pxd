cimport cython

cdef class Positions:
    cdef object xy, cells
    cdef double[:, ::1] _xy, _points
    cdef int[::1] _cells

    @cython.locals(x=double, y=double)
    cdef put(self, Py_ssize_t robot, int behind, int coming, double part)
