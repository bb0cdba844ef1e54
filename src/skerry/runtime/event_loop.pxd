cimport cython

from skerry.runtime.poller cimport Poller

cdef double _LONGEST_WAIT_S

@cython.locals(
    now=double, wake=double, rest_until=double, rest_s=double, wait_s=double, groups=list, poller=Poller,
    radios=int, ready=int, place=int, rests=bint, woken=bint, fed=bint,
)
cpdef run_loop(node, radio, feeds, clock)
