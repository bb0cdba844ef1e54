cimport cython

from skerry_testbed.sim.node_process cimport Host
from skerry_testbed.sim.timeline cimport Agenda, Timeline
from skerry_testbed.world.csma cimport SharedAir, Transmission
from skerry_testbed.world.radio_model cimport Hearers, RadioModel

cdef class RadioNetwork:
    cdef public object air
    cdef public Agenda wakes
    cdef public Timeline _timeline
    cdef Agenda _frames
    cdef readonly object _phase, _place
    cdef readonly list _sending_at_us, _radios
    cdef long long _robots, _robot_frames, _robot_bytes, _station_frames, _station_bytes, _frames_heard
    cdef double _counted_since_s

    @cython.locals(place=cython.longlong)
    cpdef broadcast(self, sender, bytes frame)
    @cython.locals(woken=list, due=list, at=Py_ssize_t, host=Host)
    cpdef run(self, long long ms)
    @cython.locals(hearers=Hearers, place=Py_ssize_t, delay_ms=cython.longlong, due_ms=cython.longlong)
    cdef _carry(self, RadioModel air, long long sender, bytes frame)
    @cython.locals(ms=cython.longlong, at_us=cython.longlong)
    cdef _offer(self, SharedAir air, long long sender, bytes frame)
    @cython.locals(ended=Transmission, end_ms=double, place=Py_ssize_t, due_ms=cython.longlong)
    cdef _advance_shared_air(self, SharedAir air, long long ms)
    @cython.locals(due=list)
    cdef _deliver_at(self, long long ms, to, frame)
