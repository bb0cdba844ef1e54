cimport cython

from skerry.auction.rebalancing.advert_table cimport AdvertTable, Arrival

cdef double _OLDEST_S

@cython.final
cdef class Outlook:
    cdef readonly double lag_s
    cdef readonly object supply, special
    cdef readonly long long docked
    cdef readonly list bound_s

@cython.final
cdef class SupplyView:
    cdef readonly double joining_s
    cdef object _context, _config, _chargers
    cdef AdvertTable _adverts
    cdef readonly dict _returns_s

    cpdef demand(self, induct)
    @cython.locals(
        me=cython.longlong, stopped=cython.longlong, counted_s=double, lag_s=double, origin_s=double,
        arrival_s=double, at_s=double, is_counted=bint, bound_s=list, robots=list, other=Arrival, outlook=Outlook,
    )
    cpdef Outlook outlook(self, demand, double speed_m_s, double logical_now_s)
    cpdef return_s(self, place, speed_m_s)
    @cython.locals(other=Arrival, there_s=double, reserve=list)
    cdef list _reserve(self, demand, double speed_m_s, double lag_s, double logical_now_s)
