cimport cython

from skerry.model.flat cimport FlatTable, number_at
from skerry.net.radio.frame_auth cimport FrameMac
from skerry.net.radio.logical_clock cimport LogicalClock

cdef int _MARK, _SIZE_AT, _SENDER_AT, SERIAL_BITS

@cython.final
cdef class TrafficFrames:
    cdef public LogicalClock clock
    cdef public FlatTable heard
    cdef public FrameMac _mac
    cdef public object _count
    cdef public long long _me

    @cython.locals(frame=bytes, place=Py_ssize_t)
    cpdef list sift(self, frames, double now)

@cython.locals(end=Py_ssize_t)
cpdef list parts_of(bytes frame)
