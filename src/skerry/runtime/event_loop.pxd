cimport cython

cdef double _LONGEST_WAIT_S

@cython.locals(
    now=double, wake=double, rest_until=double, rest_s=double, wait_s=double, wait_ms=double, feeds_of=dict,
    fd=int, radio_fd=int, rests=bint, woken=bint, fed=bint, is_radio_shared=bint,
)
cpdef run_loop(node, radio, feeds, clock)
