cimport cython

from skerry.net.round_trips cimport RoundTrips

ctypedef unsigned long long word

cdef word _ALL_SEEN
cdef long long _FIRST_INDUCT, _FIRST_EJECT

@cython.final
cdef class _Peer:
    cdef public object theirs, theirs_since, ours, offer, incarnation, mac
    cdef public tuple superseded
    cdef public word highest, seen

    @cython.locals(ahead=word, behind=word, bit=word)
    cdef bint is_first_time(self, word counter) except -1

cdef class Packets:
    cdef public object _context, _me, _random, _recorder, _link, _name, _plan_port, _binding, _key_for
    cdef public object incarnation, on_disowned, now
    cdef public bint _is_induct
    cdef public dict _macs, _peers, _sent
    cdef public set _gone_over
    cdef public long long _room, _counter
    cdef public double _complain_at, met_at
    cdef public RoundTrips round_trips, chute_round_trips

    cpdef advance(self, now)
    @cython.locals(peer=_Peer, covered=bytes, stamps=bytes)
    cdef tuple _open(self, packet, now)
    cdef _measure(self, sender, bytes stamps)
    cdef RoundTrips _round_trips_to(self, long long peer)
    cdef _transmit(self, to, bytes body, at)
    cpdef _emit(self, to, kind, incarnation, ticket, counter, bytes body=*)
    cpdef _Peer _peer(self, node)
    @cython.locals(peer=_Peer)
    cdef _mac_for(self, node)
    cdef _drop(self, why)

cdef bytes _tag(mac, bytes covered)
