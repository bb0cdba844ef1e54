cimport cython

cdef Py_ssize_t _END_S, _MOST_SPARE

@cython.final
cdef class MarginalValueTable:
    cdef double _tail_s
    cdef float[::1] _sums
    cdef object _rows

    @cython.locals(
        surplus=Py_ssize_t, waited_s=double, first_row=Py_ssize_t, ahead=Py_ssize_t, spare=Py_ssize_t,
        start=Py_ssize_t, end=Py_ssize_t, row=Py_ssize_t, place=Py_ssize_t, value=double, end_s=double,
    )
    cpdef double value(self, supply, double arrival_s)
    @cython.locals(from_start=double, from_end=double)
    cdef double _sum(self, Py_ssize_t start, Py_ssize_t end)
