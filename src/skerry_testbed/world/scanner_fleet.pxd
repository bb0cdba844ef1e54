cimport cython

from skerry_testbed.world.fleet_member cimport Member
from skerry_testbed.world.scanner_vehicle cimport Build
from skerry_testbed.world.squares cimport Square, Squares

cdef long long _NONE
cdef double _ROUNDING

cdef class ScannerFleet:
    cdef public object log, poses, middles
    cdef public set changed
    cdef public list vehicles
    cdef object _floor, _scanner, _rng
    cdef Build _build
    cdef Squares _squares
    cdef double _tick_s, _longest_stop_m
    cdef long long _tick, _orders_given
    cdef bint _frozen
    cdef list _awake, _orders, _to_block
    cdef dict _obstacles

    @cython.locals(last=cython.longlong)
    cpdef double advance(self, double now)
    cpdef Member vehicle(self, robot, double now)
    @cython.locals(vehicle=Member, xs=cython.double[::1], ys=cython.double[::1], of_robot=cython.int[::1])
    cpdef tuple positions(self, double now)
    @cython.locals(tick=cython.longlong, start=double, awake=list, vehicle=Member, violated=bint, tripped=bint)
    cdef _run_tick(self)
    @cython.locals(x=double, y=double, heading=double, passed=cython.longlong, driving=bint, gain=double)
    cdef _move(self, Member vehicle, long long tick)
    cdef _rest(self, Member vehicle, double now)
    cdef _wake(self, Member vehicle)
    @cython.locals(watchers=list, watcher=Square, vehicle=Member)
    cdef _wake_watchers(self, Square square)
