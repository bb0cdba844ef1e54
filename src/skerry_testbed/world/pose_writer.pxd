cimport cython

from skerry_testbed.world.squares cimport Square

cdef double _FINE, _COARSE, _TOLERANCE_M

cdef class PoseWriter:
    cdef Square _square
    cdef object _numbers
    cdef double _t, _x, _y, _heading, _vx, _vy, _ax, _ay, _spin
    cdef long long _level

    @cython.locals(square=Square)
    cpdef stands(self, double now)
    @cython.locals(square=Square, since=double, dx=double, dy=double)
    cpdef moved(self, double start, double for_s, double x, double y, double heading, double gain)
    cdef _write(self, double t, double x, double y, double heading)

cdef double _rounded(double number, double parts)
