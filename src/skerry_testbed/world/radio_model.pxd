cimport cython

cdef long long _SLICES

cdef class Hearers:
    cdef public Py_ssize_t count
    cdef long long[::1] receivers
    cdef double[::1] delays_s

    cdef clear(self, Py_ssize_t room)
    cdef add(self, long long receiver, double delay_s)

cdef class RadioModel:
    cdef public long long lost_to_airtime
    cdef long long _mtu, _slice
    cdef double _delay_s, _jitter_s, _cap_bytes, _slices_a_second
    cdef readonly object _random, _mine, _heard_ever, _heard_by_slice
    cdef long long[::1] _heard, _heard_before, _starts, _receivers
    cdef double[::1] _loss
    cdef Hearers _hearers

    cdef bint reaches_any(self, long long sender)
    @cython.locals(
        passed=cython.longlong, link=Py_ssize_t, receiver=cython.longlong, loss=double, luck=double,
        hearers=Hearers,
    )
    cpdef Hearers carry(self, long long sender, long long size, double now)
