cimport cython

from skerry_testbed.world.leg cimport Leg
from skerry_testbed.world.positions cimport Positions
from skerry_testbed.world.timer_heap cimport TimerHeap

cdef int _NONE, _BACK_OFF
cdef double _ROUNDING_S, inf

cdef class Vehicle:
    cdef public long long robot, heading, last, goal, asked, awaited
    cdef public Leg leg
    cdef public list held, ahead, marks, limits
    cdef public object along
    cdef public double top, free_s, asked_s, answer_s, retry_s, due_s
    cdef public bint stopping, standing, tied

cdef class Holds:
    cdef public list vehicles
    cdef public object log
    cdef public set changed
    cdef const int[:, ::1] _onward
    cdef const unsigned char[:, ::1] _heading_after
    cdef const double[:, :] _lengths, _limits
    cdef const unsigned char[:, :, ::1] _turns
    cdef const int[::1] _kinds
    cdef double _turn_s, _sense_s, _sight_steps, _now
    cdef object _rng, _ground
    cdef bytes _is_inland
    cdef list _sight_offsets, _in_sight, _holders, _to_block
    cdef TimerHeap _timers
    cdef dict _asking, _waiting, _touching, _obstacles
    cdef bint _frozen

    @cython.locals(timers=TimerHeap, vehicle=Vehicle, due_s=double)
    cpdef double advance(self, double now)
    @cython.locals(vehicle=Vehicle)
    cpdef long long cell(self, long long robot, double now)
    @cython.locals(vehicle=Vehicle, seen=list, around=tuple)
    cpdef tuple sight(self, long long robot, double now)
    @cython.locals(vehicle=Vehicle, positions=Positions)
    cpdef tuple positions(self, double now)
    @cython.locals(leg=Leg, held=list, due_s=double)
    cdef _step(self, Vehicle vehicle, double now)
    @cython.locals(leg=Leg, cell=cython.longlong, heading=cython.longlong, turn_due_s=double, needed_s=double, degrees=double)
    cdef double _go_on(self, Vehicle vehicle, double now)
    @cython.locals(rivals=list, rival=Vehicle, in_time=bint)
    cdef _ask(self, Vehicle vehicle, long long cell, double needed_s, double now)
    @cython.locals(cell=cython.longlong, last=cython.longlong, move=int, leg=Leg)
    cdef _answer(self, Vehicle vehicle, double now)
    cdef _withdraw(self, Vehicle vehicle)
    cdef _hold(self, Vehicle vehicle, long long cell, double limit, double now)
    @cython.locals(leg=Leg)
    cdef _free(self, Vehicle vehicle, double now)
    @cython.locals(waiter=Vehicle)
    cdef _vacate(self, long long cell, double now)
    cdef _wake(self, Vehicle vehicle, double at_s)
    @cython.locals(behind=double, coming=double)
    cdef double _part(self, Vehicle vehicle, double now)
    @cython.locals(other=Vehicle)
    cdef _show_change(self, long long cell)
    @cython.locals(offset=cython.longlong)
    cdef tuple _around(self, long long cell)
    @cython.locals(move=int)
    cdef int _move(self, long long origin, long long goal) except -1
    cdef long long _in_the_way(self, long long cell, Vehicle vehicle)
    @cython.locals(other=Vehicle)
    cdef bint _is_stood_on(self, long long cell, Vehicle onlooker)

@cython.locals(others=list)
cdef _leave(dict lists, cell, Vehicle vehicle)
