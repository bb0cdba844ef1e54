"""What `system_calls.py` does. Python's own calls cost more than the kernel's work, when caches are cold."""

from cpython.exc cimport PyErr_CheckSignals, PyErr_SetFromErrno
from libc.errno cimport EAGAIN, EINTR, EMSGSIZE, errno
from libc.string cimport memcpy, memset
from posix.time cimport CLOCK_MONOTONIC, clock_gettime, timespec
from posix.uio cimport iovec, writev

cdef extern from "<sys/socket.h>" nogil:
    enum: MSG_DONTWAIT, MSG_TRUNC
    ssize_t recv(int fd, void *into, size_t most_bytes, int flags)
    struct sockaddr
    ssize_t sendto(int fd, const void *data, size_t size, int flags, const sockaddr *to, unsigned to_bytes)

cdef extern from "<netinet/in.h>":
    enum: AF_INET, INADDR_LOOPBACK
    struct in_addr:
        unsigned s_addr
    struct sockaddr_in:
        unsigned short sin_family, sin_port
        in_addr sin_addr
    unsigned htonl(unsigned)
    unsigned short htons(unsigned short)

cdef char[1 << 16] datagram
cdef char[1 << 20] message


cpdef double monotonic() noexcept:
    cdef timespec time
    clock_gettime(CLOCK_MONOTONIC, &time)
    return time.tv_sec + time.tv_nsec * 1e-9


cpdef bytes receive_datagram(int fd):
    cdef ssize_t size = recv(fd, datagram, sizeof(datagram), 0)
    return datagram[:size] if size > 0 else b""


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


cpdef send_datagram(int fd, bytes head, bytes rest):
    cdef iovec[2] parts = [iovec(<char *>head, len(head)), iovec(<char *>rest, len(rest))]
    writev(fd, parts, 2)


cpdef copy_bytes(bytearray into, Py_ssize_t at, source, Py_ssize_t size):
    if not (0 <= size <= len(source) and 0 <= at <= len(into) - size):
        raise ValueError("the bytes don't fit")
    memcpy(<char *>into + at, <const char *>source, size)


cpdef int send_on_loopback(int fd, batch, Py_ssize_t end) except -1:
    cdef const unsigned char *data = batch
    cdef Py_ssize_t at = 0, size
    cdef int refused = 0
    cdef sockaddr_in to
    memset(&to, 0, sizeof(to))
    to.sin_family, to.sin_addr.s_addr = AF_INET, htonl(INADDR_LOOPBACK)
    end = min(end, len(batch))
    while at + 4 <= end:
        to.sin_port, size = htons(data[at] + 256 * data[at + 1]), data[at + 2] + 256 * data[at + 3]
        at += 4 + size
        refused += at > end or sendto(fd, data + at - size, size, 0, <sockaddr *>&to, sizeof(to)) < 0
    return refused
