cimport cython

cdef object _pack_sent, _decode

cpdef int socket_number(int place, bint waking)

cdef class _Receiver:
    cdef public object sock, _receive
    cdef unsigned long long[::1] _latest
    cdef unsigned long long _serial

    cdef list drain(self)
    cdef bint has_unread(self)

cdef class EmulatedRadio:
    cdef public object mtu, kbit_s, _clock, _out, _send
    cdef public _Receiver _waking, _quiet
    cdef long long[::1] _digests
    cdef double[::1] _naps_until_s, _next_steps_s
    cdef double _nap_s
    cdef int _place

cdef class Downlink:
    cdef unsigned short[::1] _ports
    cdef unsigned long long[::1] _serials
    cdef int _most

    @cython.locals(serial=cython.ulonglong)
    cpdef pack(self, int number, list frames, list into)
