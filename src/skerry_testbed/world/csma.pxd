cimport cython

from skerry_testbed.world.radio_model cimport Hearers
from skerry_testbed.world.timer_heap cimport TimerHeap

cdef long long _DIFS_US, _SLOT_US, _BACKOFF_SLOTS, _SENSING_US, _QUEUE_FRAMES, _QUEUE_US
cdef long long _END, _OFFER, _FIRE, _KIND, _RADIO, _SPOILT
cdef double _CAPTURE_RATIO, _FAR_M

cdef class Transmission(Hearers):
    cdef public object frame
    cdef public long long sender, end_us
    cdef long long undisturbed

@cython.final
@cython.freelist(256)
@cython.no_gc
cdef class _Offer:
    cdef long long sender, size, at_us
    cdef object frame

@cython.final
cdef class _Radio:
    cdef long long index, queued, slots, count_from_us, busy_until_us
    cdef long long signals, quiet_at_us, receiving_until_us, place
    cdef double capture_m
    cdef list queue
    cdef Transmission sending, taken

@cython.final
cdef class SharedAir:
    cdef public long long lost_to_airtime, dropped_unsent
    cdef long long _now_us
    cdef double _delay_s, _jitter_s
    cdef object _random
    cdef list _radios, _airtimes_us
    cdef TimerHeap _events
    cdef dict _offers
    cdef long long[::1] _starts, _receivers
    cdef double[::1] _metres, _loss, _signals
    cdef unsigned char[::1] _running

    cpdef bint is_idle(self)
    @cython.locals(offer=_Offer, together=list)
    cpdef offer(self, long long sender, long long size, long long at_us, frame)
    @cython.locals(
        events=TimerHeap, event=cython.longlong, now_us=cython.longlong, sender=_Radio, fire_us=cython.longlong
    )
    cpdef Transmission next_ended(self, long long until_us)
    cdef _plan(self, long long at_us, long long kind, long long radio)
    @cython.locals(sender=_Radio)
    cdef _enqueue(self, _Offer offer)
    @cython.locals(offer=_Offer)
    cdef _expire(self, _Radio sender, long long now_us)
    @cython.locals(share=double)
    cdef _back_off(self, _Radio sender, long long now_us)
    @cython.locals(offer=_Offer)
    cdef _fire(self, _Radio sender, long long now_us)
    @cython.locals(
        sending=Transmission, radio=_Radio, link=Py_ssize_t, metres=double, loss=double, nearest_m=double,
        receiving=bint, counted_us=cython.longlong, luck=double,
    )
    cdef _transmit(self, _Radio sender, frame, long long now_us, long long end_us)
    @cython.locals(
        stride=Py_ssize_t, at=Py_ssize_t, kept_at=Py_ssize_t, kept=cython.longlong, nearest_m=double,
        _=Py_ssize_t,
    )
    cdef double _add_signal(self, _Radio radio, double metres, long long now_us, long long end_us)
    @cython.locals(took=Py_ssize_t, place=Py_ssize_t)
    cdef Transmission _finish(self, Transmission ended)

cdef _spoil(_Radio radio)
