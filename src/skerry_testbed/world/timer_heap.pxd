cimport cython

cdef double inf

@cython.final
cdef class TimerHeap:
    cdef readonly Py_ssize_t count
    cdef readonly double first_at
    cdef double[::1] _times
    cdef long long[::1] _numbers

    cpdef push(self, double at, long long number)
    @cython.locals(hole=Py_ssize_t, child=Py_ssize_t, last=Py_ssize_t)
    cpdef Py_ssize_t pop(self) except? -1
    @cython.locals(parent=Py_ssize_t)
    cdef void _rise(self, Py_ssize_t hole, double at, long long number) noexcept
    cdef inline bint _is_before(self, double at, long long number, Py_ssize_t place) noexcept
