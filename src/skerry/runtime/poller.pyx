"""What `poller.py` does, without an object. Python's own `poll` took a twentieth of a robot's time."""

from cpython.exc cimport PyErr_CheckSignals, PyErr_SetFromErrno
from libc.errno cimport EINTR, errno
from libc.math cimport ceil

cdef extern from "<poll.h>" nogil:
    short POLLIN
    int poll(pollfd *fds, int count, int timeout_ms)


cdef class Poller:
    def __init__(self, fds):
        if len(fds) > 8:
            raise ValueError(f"{len(fds)} descriptors are too many")
        self._count = len(fds)
        for place, fd in enumerate(fds):
            self._fds[place] = pollfd(fd, POLLIN, 0)

    cpdef int wait(self, int first, double at_most_s) except -1:
        cdef int place, found, ready = 0, timeout_ms = <int>ceil(1000 * at_most_s)
        assert 0 <= first <= self._count and timeout_ms >= 0
        PyErr_CheckSignals()  # compiled code runs no handler by itself
        with nogil:
            found = poll(self._fds + first, self._count - first, timeout_ms)
        if found < 0 and errno != EINTR:
            PyErr_SetFromErrno(OSError)
        for place in range(first, self._count if found > 0 else 0):
            ready |= (self._fds[place].revents != 0) << place
        return ready
