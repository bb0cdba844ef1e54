cimport cython

from skerry_testbed.world.pose_writer cimport PoseWriter
from skerry_testbed.world.scanner_vehicle cimport Edge, ScannerVehicle
from skerry_testbed.world.squares cimport Square

cdef long long _NONE

cdef class Member(ScannerVehicle):
    cdef public PoseWriter writer
    cdef public long long cell, goal, orders_under_way, last_order_tick
    cdef public list also_held
    cdef public bint awake
    cdef public Square watched
    cdef object _middles, _log, _waiting

    @cython.locals(cell=cython.longlong, edge=Edge)
    cpdef follow_its_cell(self, double now)
    cdef bint _is_nearer(self, long long onward, long long behind)
    @cython.locals(x=double, y=double)
    cdef double _square_of_distance(self, point)
