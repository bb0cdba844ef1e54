cimport cython

cdef class Positions:
    cdef object xy, cells
    cdef double[:, ::1] _xy
    cdef int[::1] _cells
    cdef int _width

    @cython.locals(x=int, y=int)
    cdef put(self, Py_ssize_t robot, int behind, int coming, double part)
