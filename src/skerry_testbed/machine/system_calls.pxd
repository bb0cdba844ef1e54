cpdef double monotonic() noexcept
cpdef bytes receive_datagram(int fd)
cpdef bytes receive_message(int fd, bint waits)
cpdef send_datagram(int fd, bytes head, bytes rest)
cpdef copy_bytes(bytearray into, Py_ssize_t at, source, Py_ssize_t size)
cpdef int send_on_loopback(int fd, batch, Py_ssize_t end) except -1
