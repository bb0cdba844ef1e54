cimport cython

@cython.locals(now=double, wake=double, rest_until=double, rest_s=double, wait_s=double, wait_ms=double, feeds_of=dict)
cpdef run_loop(node, radio, feeds, clock)
