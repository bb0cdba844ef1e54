cimport cython

from skerry_testbed.machine.rings cimport Rings
from skerry_testbed.world.csma cimport SharedAir, Transmission
from skerry_testbed.world.radio_model cimport Hearers, RadioModel

cdef double _SLOTS_A_SECOND
cdef long long _RADIO_BITS, _FULL_BATCH_BYTES

@cython.final
cdef class Air:
    cdef public long long lost
    cdef SharedAir _shared
    cdef RadioModel _capped
    cdef Rings _batches
    cdef object _now, _news_of_links, _rng
    cdef double _links_due_s, _delay_s
    cdef long long[::1] _phases_us, _numbers
    cdef list _offers, _frames
    cdef long long _count, _frames_bytes, _deliveries, _until_us
    cdef bint _frames_come_late

    @cython.locals(sent_us=cython.longlong, phase_us=cython.longlong)
    cpdef offer(self, long long sender, bytes frame, double sent_s)
    @cython.locals(until_us=cython.longlong, phase_us=cython.longlong, ended=Transmission)
    cpdef carry(self, double until_s)
    @cython.locals(first=double, slot=cython.longlong, place=Py_ssize_t)
    cdef _add(self, bytes frame, double sent_s, Hearers hearers)
    cdef _pass_on(self)
