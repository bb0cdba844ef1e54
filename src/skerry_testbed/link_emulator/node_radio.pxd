cimport cython

from skerry_testbed.machine.rings cimport Rings
from skerry_testbed.machine.system_calls cimport hear_bell, ring_bell

cdef class EmulatedRadio:
    cdef public object kbit_s, _clock
    cdef public int mtu
    cdef Rings _outboxes, _inboxes
    cdef long long[::1] _digests, _rung, _heard
    cdef unsigned char[::1] _ingress_sleeps
    cdef double[::1] _naps_until_s
    cdef double _nap_s
    cdef int _place, _bell, _ingress_bell

    cpdef send(self, bytes frame)
    @cython.locals(number=cython.longlong, byte=cython.uchar)
    cpdef sleep_through(self, bytes digest)
    @cython.locals(nap_s=double)
    cpdef double rest_s(self, bint woken, double next_step_in_s)
    cpdef list drain(self)
