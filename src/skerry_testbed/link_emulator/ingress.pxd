cimport cython

from skerry_testbed.link_emulator.air cimport Air
from skerry_testbed.machine.rings cimport Rings

cdef class RadioIngress:
    cdef object _run_context, _shared_memory, _shard, _transport, _now
    cdef Rings _outboxes
    cdef Air _air
    cdef long long _robots, _robot_frames, _robot_bytes, _station_frames, _station_bytes, _shed, _refused

    @cython.locals(outboxes=Rings, sender=cython.longlong, collected=cython.longlong, frame=bytes)
    cdef Py_ssize_t _collect(self, bint serving) except -1
