cpdef double monotonic() noexcept
cpdef bytes receive_datagram(int fd)
cpdef send_datagram(int fd, bytes head, bytes rest)
