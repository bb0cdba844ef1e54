cimport cython

from skerry_testbed.world.square_root cimport sqrt

cdef double _ROUNDING, inf

cdef class Leg:
    cdef public double top, accel, end, brake_s, end_s
    cdef double _start_s, _cruise_s, _start, _cruise_from, _brake_from, _speed, _peak, _gain

    @cython.locals(done=double, speed=double, accel=double, peak=double)
    cpdef drive_to(self, double end, double now)
    cpdef double done_at(self, double now)
    cpdef double speed_at(self, double now)
    @cython.locals(speed=double)
    cpdef double reaches_s(self, double done)
