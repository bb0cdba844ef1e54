cimport cython

from skerry.model.flat cimport Dice

cdef double RADIO_GAP_S, _NEWS_HALF_LIFE_S, _DELAY_GAIN, _CALM_DELAY_GAIN, _LONGEST_NAP_S, _FRESH_S
cdef double _NAP_RECORDS, _SURGE_RECORDS, _FAST_RADIO_S, _SLOW_RADIO_S, _TOLERANCE_S
cdef double _LEAST_ROUND_TRIP_S, _MOST_ROUND_TRIP_S, _LATE_HOPS_A_ROUND_TRIP, _LATE_HOPS_A_GAP
cdef double _PROMPT_GAP_S, _LONGEST_GAP_S, _SAVED_UP_S, _MOST_LATE_S

@cython.final
cdef class Naps:
    cdef public double round_trip_s, until_s, _longest_s, _delay_s, _calm_delay_s, _lateness_s, _news_s, _recent_news
    cdef double _nap_s, _rush_records, _quiet_naps, _late_naps
    cdef Dice _dice
    cdef readonly double late_s, _spent_s, measured_s, _lately_s
    cdef bint _is_station

    cpdef on_news(self, int records, double sent_s, double logical_now_s)
    cpdef set_lateness(self, double late_s)
    cpdef double charge_step(self, double logical_now_s)
    cdef double frames_late_s(self, double logical_now_s)
    cpdef bint in_rush(self, double logical_now_s)
    cpdef bint in_surge(self, double logical_now_s)
    cpdef double take(self, double logical_now_s, bint quiet, bint weak)
    cdef double _recent_news_at(self, double logical_now_s)
