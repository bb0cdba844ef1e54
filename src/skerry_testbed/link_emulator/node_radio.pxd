cimport cython

from skerry_testbed.link_emulator.downlink cimport socket_number, unpack
from skerry_testbed.machine.system_calls cimport receive_datagram, send_datagram

cdef object _pack_sent
cdef int DRAIN_LIMIT

cdef class _Receiver:
    cdef public object sock
    cdef int _fd
    cdef unsigned long long[::1] _latest
    cdef unsigned long long _serial

    @cython.locals(_=int, frames=list, serial=cython.longlong)
    cdef list drain(self)
    cdef bint has_unread(self)

cdef class EmulatedRadio:
    cdef public object kbit_s, _clock, _out
    cdef public int mtu
    cdef public _Receiver _waking, _quiet
    cdef long long[::1] _digests
    cdef double[::1] _naps_until_s, _next_steps_s
    cdef double _nap_s
    cdef int _place, _out_fd

    @cython.locals(number=cython.longlong, byte=cython.uchar)
    cpdef sleep_through(self, bytes digest)
