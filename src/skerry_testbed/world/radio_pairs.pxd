cimport cython

from skerry_testbed.world.line_of_sight cimport Shelving
from skerry_testbed.world.radio_fades cimport Fades
from skerry_testbed.world.square_root cimport sqrt

@cython.final
cdef class PairList:
    cdef Py_ssize_t _count
    cdef tuple _columns
    cdef long long[::1] _a, _b
    cdef double[::1] _metres

    @cython.locals(count=Py_ssize_t)
    cdef add(self, long long a, long long b, double metres)

cdef class PairFinder:
    cdef Shelving _shelving
    cdef Fades _fades
    cdef double _range_m, _reach_m

    @cython.locals(
        radios=cython.longlong[::1], x_m=cython.double[::1], y_m=cython.double[::1], cells=cython.int[::1],
        sides=cython.longlong[::1], wanted=cython.uchar[::1], linked=PairList, unlinked=PairList,
        count=Py_ssize_t, west=Py_ssize_t, east=Py_ssize_t, a=cython.longlong, b=cython.longlong,
        reach_m=double, fade_time_s=double, west_x_m=double, west_y_m=double, across_m=double, down_m=double,
        square_m2=double, used_m=double,
    )
    cpdef tuple find(self, layout, touching)

@cython.locals(
    ones=cython.longlong[::1], others=cython.longlong[::1], hearing=cython.uchar[::1],
    starts=cython.longlong[::1], receivers=cython.longlong[::1], pairs=cython.longlong[::1],
    pair=Py_ssize_t, sender=Py_ssize_t, receiver=Py_ssize_t, row=Py_ssize_t,
)
cpdef tuple both_ways(a, b, hears)

@cython.locals(
    ones=cython.longlong[::1], others=cython.longlong[::1], hearing=cython.uchar[::1], runs=cython.uchar[::1],
    lower=cython.int[::1], pair=Py_ssize_t, one=Py_ssize_t, other=Py_ssize_t, parent=Py_ssize_t,
)
cpdef groups_of(a, b, hears, running)
