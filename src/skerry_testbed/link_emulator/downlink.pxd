cimport cython

from skerry_testbed.machine.system_calls cimport copy_bytes

cdef Py_ssize_t _DATAGRAM_BYTES, _SERIAL_BYTES

cpdef int socket_number(int place, bint waking)

@cython.locals(at=Py_ssize_t, end=Py_ssize_t, size=Py_ssize_t, place=Py_ssize_t, serial=cython.longlong)
cpdef long long unpack(bytes datagram, list frames) except -2

cdef class Frames:
    cdef Py_ssize_t count, size
    cdef bytearray buffer

    cpdef add(self, bytes frame)

@cython.final
cdef class Downlink:
    cdef unsigned short[::1] _ports
    cdef unsigned long long[::1] _serials
    cdef readonly bytearray batch
    cdef readonly Py_ssize_t size, datagrams

    cpdef begin(self)
    cpdef pack(self, int number, Frames frames)
    @cython.locals(serial=cython.ulonglong, port=int, place=Py_ssize_t)
    cdef _add(self, int number, bytearray frames, Py_ssize_t frames_bytes)
