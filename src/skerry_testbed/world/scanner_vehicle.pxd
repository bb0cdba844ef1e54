cimport cython

from skerry_testbed.world.squares cimport Square, Squares

cdef double _REAR_M, _WARNING_M, _SPARE_M, _LEAST_M, _LEAST_M_S, _DRIFT, _ROUNDING, _INFINITY, _SLIGHT_BEND_RAD

cdef class Build:
    cdef readonly double tick_s, response_s, brake, accel, turn_rad, side_m, front_m, error_m, least_m, body_m
    cdef readonly long long reaction_ticks, restart_ticks
    cdef readonly bint warns

    cpdef double stopping_m(self, double speed)

cdef class Edge:
    cdef readonly object to
    cdef readonly long long number
    cdef readonly double x, y, length, limit, dx, dy, heading
    cdef readonly bint in_reverse, begins_at_rest

cdef class ScannerVehicle(Square):
    cdef public Build build
    cdef public double top, believed_x, believed_y, speed, driven_m
    cdef public list base
    cdef public object order, refused
    cdef public long long passed, released, passed_cell, free_tick
    cdef public bint cancelling, driving, violated, tripped, is_held
    cdef public Square blocker
    cdef object _rng
    cdef double _along, _next_speed, _step, _spin, _error_x, _error_y, _drift_x, _drift_y, _drift_left_m
    cdef bint _tripped_in_reverse
    cdef long long _brake_tick, _restart_tick

    @cython.locals(edge=Edge, off=double)
    cpdef decide(self, Squares squares, long long tick)
    @cython.locals(edge=Edge, was=double, is_at_the_end=bint, is_kept=bint, stopping_m=double)
    cpdef double move(self, long long tick)
    @cython.locals(before=Edge, edge=Edge)
    cdef _add_edge(self, to, long long number_offset)
    @cython.locals(
        build=Build, speed=double, tick_s=double, wanted=double, horizon_m=double, to_stop_m=double,
        index=Py_ssize_t, later=Edge, front_m=double, gap=double, room_m=double, rate=double, safe=double,
        is_there=bint, fastest=double,
    )
    cdef _drive(self, Edge edge, Squares squares, long long tick)
    cdef _watch_the_field(self, bint violated, bint in_reverse, long long tick)
    @cython.locals(accel=double, tick_s=double, half=double, square=double, speed=double)
    cdef double _before(self, double metres, double final, double wanted)
    @cython.locals(build=Build, lag_s=double, root=double)
    cdef double _outside_the_field(self, double room_m)
    cdef _drift(self, double driven_m)
