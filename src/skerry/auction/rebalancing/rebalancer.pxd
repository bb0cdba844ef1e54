cimport cython

from skerry.auction.rebalancing.bay_room cimport BayRoom
from skerry.auction.rebalancing.charging cimport Charging
from skerry.auction.rebalancing.marginal_value cimport MarginalValueTable
from skerry.auction.rebalancing.supply cimport Outlook, SupplyView
from skerry.auction.trip_times cimport Trips

cdef double _FRESH_S, _MOST_FORGIVEN_S, _IN_LINE_S

@cython.final
cdef class _Look:
    cdef object target
    cdef Trips trips
    cdef double price, logical_now_s

@cython.final
cdef class _Place:
    cdef readonly object target
    cdef readonly double drive_s, ready_s, stay_s, charged_s

@cython.final
cdef class Rebalancer:
    cdef public object _context, _adverts, _config, _chargers, _beside
    cdef public Charging _charging
    cdef MarginalValueTable _table
    cdef BayRoom _bays
    cdef readonly SupplyView _view
    cdef public long long _turns, _advised_turns

    @cython.locals(view=SupplyView, weighed=list)
    cdef list _weighed(self, trips, Py_ssize_t count, is_barred)
    @cython.locals(
        outlook=Outlook, place=_Place, trips=Trips, price=double, trust=double, forgiven_s=double, scale=double,
        travel_cost=double, saved=double, charged_s=double, net=double,
    )
    cdef tuple _best_at(self, demand, _Look look)
    @cython.locals(
        charging=Charging, trips=Trips, places=list, logical_now_s=double, free_s=double, drive_s=double, joining_s=double,
        ready_s=double, there_s=double, plug_s=double, charged_s=double, is_in_the_way=bint,
    )
    cdef list _places(self, demand, Outlook outlook, _Look look)
    cdef bint _is_in_the_way(self, demand, Outlook outlook, double arrival_s)
