"""What `system_calls.py` does. Python's own calls cost more than the kernel's work, when caches are cold."""

cimport cython
from cpython.exc cimport PyErr_CheckSignals, PyErr_SetFromErrno
from libc.errno cimport EAGAIN, EINTR, EMSGSIZE, errno
from libc.string cimport memcpy
from posix.mman cimport MAP_NORESERVE
from posix.time cimport CLOCK_MONOTONIC, clock_gettime, timespec
from posix.unistd cimport read, write

import mmap

cdef extern from "<sys/socket.h>" nogil:
    enum: MSG_DONTWAIT, MSG_TRUNC
    ssize_t recv(int fd, void *into, size_t most_bytes, int flags)

cdef extern from "<stdatomic.h>":
    enum: memory_order_acq_rel
    void atomic_thread_fence(int order)

cdef char[1 << 20] message


cpdef double monotonic() noexcept:
    cdef timespec time
    clock_gettime(CLOCK_MONOTONIC, &time)
    return time.tv_sec + time.tv_nsec * 1e-9


cpdef bytes receive_message(int fd, bint waits):
    cdef ssize_t size
    while True:
        if waits:
            with nogil:
                size = recv(fd, message, sizeof(message), MSG_TRUNC)
        else:
            size = recv(fd, message, sizeof(message), MSG_TRUNC | MSG_DONTWAIT)
        if size > <ssize_t>sizeof(message):
            raise OSError(EMSGSIZE, f"a message of {size} bytes is too long")
        if size >= 0:
            return message[:size]
        if errno == EAGAIN:
            return None
        if errno != EINTR:
            PyErr_SetFromErrno(OSError)
        PyErr_CheckSignals()


cpdef ring_bell(int fd):
    cdef unsigned long long once = 1
    if write(fd, &once, sizeof(once)) < 0:
        PyErr_SetFromErrno(OSError)


cpdef Py_ssize_t hear_bell(int fd) except -1:
    cdef long long rings = 0
    if read(fd, &rings, sizeof(rings)) < 0 and errno != EAGAIN:
        PyErr_SetFromErrno(OSError)
    return rings


cpdef void keep_order() noexcept:
    atomic_thread_fence(memory_order_acq_rel)


@cython.final
cdef class SharedBytes:
    def __init__(self, size):
        self.memory = self._view = mmap.mmap(-1, size, mmap.MAP_SHARED | MAP_NORESERVE)

    cpdef write(self, Py_ssize_t at, bytes data):
        if not 0 <= at <= self._view.shape[0] - len(data):
            raise ValueError("the bytes don't fit")
        memcpy(&self._view[0] + at, <const char *>data, len(data))

    cpdef bytes read(self, Py_ssize_t at, Py_ssize_t size):
        if not (0 <= size and 0 <= at <= self._view.shape[0] - size):
            raise ValueError("the bytes lie outside")
        return (<char *>&self._view[0])[at : at + size]
