cimport cython

cdef class Router:
    cdef int _width, _turn_cost, _barred, _step_cost, _stamp
    cdef int[::1] _strides, _tolls, _stamps, _paid
    cdef signed char[::1] _came_by
    cdef unsigned short[::1] _costs

    @cython.locals(state=int)
    cpdef list route(self, int origin, int heading, int goal, tolls, int salt=*)
    @cython.locals(cell=int)
    cdef int _search_with(self, tolls, int origin, int heading, int goal, int salt, dict reached, int most) except -2
    @cython.locals(
        stamp=int, width=int, heap=list, move=int, state=int, key="long long", cell=int, cost=int,
        onward=int, after=int, x=int, y=int,
    )
    cdef int _search(self, int origin, int heading, int goal, int salt, dict reached, int most) except -2
