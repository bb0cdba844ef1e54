cimport cython

cdef long long _ROW, _BUCKET_BODIES
cdef double _FAR_M, _HALF_DIAGONAL, _ROUNDING_M, _INFINITY

cdef class Square:
    cdef public long long number, level, bucket
    cdef public double x, y, heading, cos, sin, stop_x, stop_y, half_length, half_width, radius
    cdef public bint turning
    cdef public list watchers

    cpdef face(self, double heading)

cdef class Squares:
    cdef public double radius
    cdef public Square seen
    cdef double _bucket_m, _margin_m
    cdef long long _size
    cdef list _buckets

    @cython.locals(bucket=cython.longlong)
    cpdef put(self, Square square)
    cpdef remove(self, Square square)
    @cython.locals(
        half=double, width=double, reach=double, near_x=double, near_y=double, far_x=double, far_y=double,
        left=cython.longlong, right=cython.longlong, low=cython.longlong, high=cython.longlong,
        row=cython.longlong, column=cython.longlong, gap=double, bucket=list, other=Square, x=double,
        y=double, across=double, cosine=double, sine=double, its=double,
    )
    cpdef double gap(self, Square me, double dx, double dy, double side_m, double length_m)
    @cython.locals(
        radius=double, around=double, row=cython.longlong, column=cython.longlong, bucket=list, other=Square,
        x=double, y=double, braking=double, part=double, along=double, across=double,
    )
    cpdef Square in_the_circle(self, Square me, double reach_m)
    cdef long long _index(self, double metres)

@cython.locals(
    least=double, most=double, ahead=double, aside=double, from_x=double, from_y=double, to_x=double,
    to_y=double, crossing=double, _=int,
)
cdef double _entry(Square body, double x, double y, double cosine, double sine, double width)
