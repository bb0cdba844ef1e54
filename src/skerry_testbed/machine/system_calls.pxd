cimport cython

cpdef double monotonic() noexcept
cpdef bytes receive_message(int fd, bint waits)
cpdef ring_bell(int fd)
cpdef Py_ssize_t hear_bell(int fd) except -1
cpdef void keep_order() noexcept

@cython.final
cdef class SharedBytes:
    cdef readonly object memory
    cdef unsigned char[::1] _view

    cpdef write(self, Py_ssize_t at, bytes data)
    cpdef bytes read(self, Py_ssize_t at, Py_ssize_t size)
