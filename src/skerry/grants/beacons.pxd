cimport cython

from skerry.grants.frames cimport TrafficFrames
from skerry.model.flat cimport FlatTable, number_at
from skerry.net.radio.logical_clock cimport LogicalClock

cdef int BODY_AT, BODY_END, FRAME, SENDER, SENT_S, OVERHEAD_BYTES, _SAID_S, _VEHICLE, _FIRST_STATION
cdef double _TICK_S

@cython.final
cdef class Beacons:
    cdef public TrafficFrames _frames
    cdef public LogicalClock clock
    cdef public FlatTable _latest
    cdef public object terms, on_answer, radio, _count, _radio, _dock, _report
    cdef public dict _dones
    cdef public list _answers
    cdef public bytes _waiting, _digest
    cdef public long long _me, _station, _tries
    cdef public double _now, _said_at, _forget_at, _send_at, _read_at, _docked_until

    cpdef list heard(self, double now)
    cpdef sift(self, frames, double now)
    cpdef double flush(self, double now)
    cpdef bytes _with_beacon(self, bytes frame)
    cdef _keep(self, long long sender, double sent_s, bytes frame, Py_ssize_t end)
    @cython.locals(at=Py_ssize_t, start=Py_ssize_t)
    cdef _take_answers(self, bytes frame, Py_ssize_t end)
    cdef _forget(self, double now)
