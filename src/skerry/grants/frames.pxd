cimport cython

from skerry.model.flat cimport FlatTable, number_at
from skerry.net.radio.logical_clock cimport LogicalClock

cdef int _MARK, _SIZE_AT, _SENDER_AT, SERIAL_BITS

@cython.final
cdef class TrafficFrames:
    cdef public LogicalClock clock
    cdef public FlatTable heard
    cdef public object _mac, _count
    cdef public long long _me

    @cython.locals(frame=bytes, place=Py_ssize_t)
    cpdef list sift(self, frames, double now)
