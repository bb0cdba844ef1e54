cimport cython

from skerry.auction.rebalancing.advert_table cimport AdvertTable, Arrival
from skerry.auction.trip_times cimport Trips
from skerry.floors.drive_table cimport DriveTable

cdef double _MOST_NEEDED, _FULL, _NEARLY_FULL, _MAKE_WAY_S, _TOO_SHORT_A_STAY_S

@cython.final
cdef class Charging:
    cdef public bint recharging
    cdef public double charge
    cdef public object held, waiting_at
    cdef public object _context, _battery, _publisher, _config, _recharging_for
    cdef public Trips _trips, _from_charger
    cdef DriveTable _to_chargers
    cdef AdvertTable _adverts
    cdef readonly dict _ids
    cdef readonly tuple _guards
    cdef double _allowance, _charging_from_s
    cdef bint _flat

    cpdef bint can_work_at(self, induct)
    cpdef double drive_s(self, charger)
    cpdef double plug_s(self, charger, double logical_now_s)
    cpdef bint is_unusable(self, charger)
    @cython.locals(other=Arrival, cost_s=double, within_s=double)
    cpdef bint may_top_up_at(self, charger, double logical_now_s, bint chosen)
    cdef double _guard_at(self, induct)
    @cython.locals(at_dock=double, trips=Trips)
    cpdef double _needed_at(self, induct, double standing=*)
