cimport cython

cdef class Router:
    cdef int _moves, _width, _turn_cost, _barred, _unlawful, _step_cost, _stamp, _heaped
    cdef long long[::1] _heap
    cdef bint _is_grid
    cdef unsigned char[::1] _heading_after
    cdef int[::1] _onward, _xs, _ys, _turn_costs, _kinds, _tolls, _stamps, _paid
    cdef short[::1] _came_by
    cdef unsigned short[::1] _costs, _turn_tolls, _parking_tolls
    cdef public bint minds_parking, breaks_rules

    @cython.locals(state=int, cell=int)
    cpdef list route(self, int origin, int heading, int goal, tolls, int salt=*)
    @cython.locals(cell=int)
    cdef int _search_with(self, tolls, int origin, int heading, int goal, int salt, dict reached, int most) except -2
    @cython.locals(
        stamp=int, moves=int, goal_x=int, goal_y=int, move=int, state=int, key="long long", cell=int, cost=int,
        step=int, onward=int, after=int, x=int, y=int, here_x=int, here_y=int, kind=int,
    )
    cdef int _search(self, int origin, int heading, int goal, int salt, dict reached, int most) except -2
    @cython.locals(across=int, down=int, cost=int)
    cdef int _least_to_go(self, int x, int y, int move, int salt) except -1
    @cython.locals(at=int)
    cdef void _push(self, long long key)
    @cython.locals(at=int, least="long long", key="long long")
    cdef long long _pop(self) except -1
