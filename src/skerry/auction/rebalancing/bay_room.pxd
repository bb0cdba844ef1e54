cimport cython

from skerry.auction.rebalancing.supply cimport Outlook

cdef long long _STAYING_ROOM

@cython.final
cdef class BayRoom:
    cdef object _layout, _pace
    cdef readonly dict _bays

    @cython.locals(
        cycle_s=double, places=cython.longlong, ahead=cython.longlong, free_s=double, other_s=double,
        without_a_parcel=double, still_there=double,
    )
    cpdef served_s(self, induct, Outlook outlook, double arrival_s, bint chosen)
