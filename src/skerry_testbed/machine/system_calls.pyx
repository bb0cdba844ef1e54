"""What `system_calls.py` does. Python's own calls cost more than the kernel's work, when caches are cold."""

from posix.time cimport CLOCK_MONOTONIC, clock_gettime, timespec
from posix.uio cimport iovec, writev

cdef extern from "<sys/socket.h>":
    ssize_t recv(int fd, void *into, size_t most_bytes, int flags)

cdef char[1 << 16] datagram


cpdef double monotonic() noexcept:
    cdef timespec time
    clock_gettime(CLOCK_MONOTONIC, &time)
    return time.tv_sec + time.tv_nsec * 1e-9


cpdef bytes receive_datagram(int fd):
    cdef ssize_t size = recv(fd, datagram, sizeof(datagram), 0)
    return datagram[:size] if size > 0 else b""


cpdef send_datagram(int fd, bytes head, bytes rest):
    cdef iovec[2] parts = [iovec(<char *>head, len(head)), iovec(<char *>rest, len(rest))]
    writev(fd, parts, 2)
