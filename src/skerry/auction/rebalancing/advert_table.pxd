cimport cython

from skerry.auction.gossip.advert_store cimport AdvertStore
from skerry.auction.rebalancing.bid_leases cimport BidLeases
from skerry.model.flat cimport Dice, FlatTable, number_at

cdef double _INTENT_LASTS_S, _CHARGER_INTENT_LASTS_S, _SILENT_DOCK_LASTS_S, _TAKEN_CHARGER_LASTS_S
cdef double ADVICE_LASTS_S, RENEWED_WITHIN_S, SLIP_S, TENTHS, ETA_STEPS, UNHEARD_PERIODS
cdef long long BID, HALTED, RECHARGING, FIRST_CHARGER, NOBODY, _FIRST_INDUCT, _FIRST_EJECT, _INTENT_BYTES, _DEMAND_BYTES, _UNUSABLE_BYTES
cdef Py_ssize_t _HEAD_BYTES, _MOVE_BYTES, _MOST_ADVICE_BYTES
cdef Py_ssize_t _STAMP_AT, _TARGET_AT, _STEPS_AT, _FLAGS_AT, _PLACE_AT, _WITHDRAWN_AT
cdef Py_ssize_t _TARGET, _STAMP_S, _ARRIVAL_S, _FLAGS, _NEXT, _CHAINS

@cython.final
@cython.freelist(64)
cdef class Arrival:
    cdef readonly long long robot, bids, place
    cdef readonly double stamp_s, arrival_s
    cdef readonly bint halted, recharging

    cpdef double remaining_s(self, double logical_now_s)

cdef class AdvertTable(AdvertStore):
    cdef Dice _dice
    cdef readonly BidLeases leases
    cdef readonly dict unusable
    cdef readonly double site_wide_s, _first_heard_s, _carrying
    cdef readonly FlatTable _new_demands
    cdef readonly object _inducts, _chargers, _nearest
    cdef readonly tuple advice
    cdef public long long reserve_of
    cdef public long long robot
    cdef public double told_to_rest_s
    cdef public bint is_called
    cdef Py_ssize_t _stations, _chutes, _first_standby
    cdef bint _are_chains_whole
    cdef readonly bytearray _is_near
    cdef short[::1] _numbers
    cdef double[::1] _demanded_s
    cdef int[251] _chains

    cpdef list bound_for(self, long long target, double arriving_after_s=*)
    cpdef list arrivals(self, long long target)
    cpdef list intents_since(self, double since_s)
    cpdef double heard_s(self, long long induct)
    cpdef list refresher(self, double logical_now_s)
    cdef bytes lease_block(self, double logical_now_s, bint quiet)
    cpdef expire(self, double logical_now_s)
    cdef bint weigh(self, bytes data, Py_ssize_t at, Py_ssize_t end, Py_ssize_t row, double logical_now_s)
    @cython.locals(flags=int, did_matter=bint, may_be_renewal=bint, is_same=bint)
    cdef bint _weigh_intent(self, bytes data, Py_ssize_t at, Py_ssize_t row, double logical_now_s)
    @cython.locals(former_period=cython.longlong, period=cython.longlong, revived=bint)
    cdef bint _weigh_demand(self, long long induct, bytes data, Py_ssize_t at, double logical_now_s)
    cdef bint _weigh_advice(self, bytes data, Py_ssize_t at, Py_ssize_t end, double logical_now_s)
    cdef bint _weigh_blocked_chute(self, bytes data, Py_ssize_t at, double logical_now_s)
    cdef bint _weigh_unusable(self, long long target, bytes data, Py_ssize_t at, double logical_now_s)
    cdef Py_ssize_t _hold(self, bytes data, Py_ssize_t at, Py_ssize_t size)
    cdef bint _matters(self, Py_ssize_t row, double logical_now_s)
    cdef double _remaining_s(self, Py_ssize_t row, double logical_now_s)
    cdef bint _is_about_near_station(self, long long target)
    cdef Py_ssize_t _number_of(self, long long target) except -2
    cdef Py_ssize_t _chain_of(self, long long target) except -1
    cdef _link_chains(self)

cdef double _stamp_s(bytes data, Py_ssize_t at)
cdef double _intent_ends_s(long long target, double stamp_s, double arrival_s)
cdef double _unusable_ends_s(long long target, double found_s)
