cimport cython

from skerry_testbed.sim.timeline cimport Agenda, Timeline, ms_of
from skerry_testbed.world.frame_digest cimport callee_in, digest_in

cdef class Host:
    cdef public object name, node, on_exit
    cdef public bint paused, waking
    cdef public list inbox
    cdef public long long rest_ms, timer_ms, answers_to
    cdef public Host twin
    cdef long long _digest
    cdef public double _origin_s
    cdef double _rate, _wake_s
    cdef Timeline _timeline
    cdef Agenda _wakes
    cdef object _on_power_cut
    cdef list _backlog

    cpdef double clock(self)
    cdef bint hear(self, bytes frame)
    @cython.locals(timeline=Timeline, ms=cython.longlong, wake_s=double, timer_ms=cython.longlong)
    cpdef step(self)
