cdef double _REMEMBERED_S, _RESIGNING_CHANCE

cdef class Neighbours:
    cdef public long long count, hops
    cdef public bint quiet, _is_station
    cdef public set weak, strong
    cdef public double _airtime_bytes_s, bytes_s
    cdef public object _config, _random
    cdef public dict _known, _relays_heard

    cpdef on_hello(self, sender, bytes hello, bint quiet, double now)
    cpdef on_relay_heard(self, sender, double now)
    cpdef bint is_quiet(self, neighbour)
    cpdef bint is_deaf(self, neighbour)
    cpdef bytes hello(self, most_bytes, double now)

cdef bint _are_connected(dict relays)
