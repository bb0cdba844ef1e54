cimport cython

cdef extern from "<poll.h>":
    struct pollfd:
        int fd
        short events, revents

@cython.final
cdef class Poller:
    cdef pollfd[8] _fds
    cdef int _count

    cpdef int wait(self, int first, double at_most_s) except -1
