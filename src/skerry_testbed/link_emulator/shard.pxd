cimport cython

from skerry_testbed.link_emulator.downlink cimport Downlink, Frames, socket_number
from skerry_testbed.world.csma cimport SharedAir, Transmission
from skerry_testbed.world.frame_digest cimport digest_in
from skerry_testbed.world.radio_model cimport Hearers, RadioModel

cdef double _SLOTS_A_SECOND
cdef long long _HOLD_SLOTS, _LEAD_SLOTS, _RECHECK_SLOTS, _NEVER, _HEAD_BYTES, _NEXT_FRAME, _RECENT_SLOTS

@cython.final
cdef class _Queue(Frames):
    cdef long long receiver, queued_at, waking_at, gap_ends_at, check_at

@cython.final
cdef class _Numbers:
    cdef Py_ssize_t count
    cdef int[::1] numbers

    cdef add(self, int number)

@cython.final
cdef class _Slot:
    cdef long long number, last_frame
    cdef list frames
    cdef _Numbers due, checks

cdef class RadioShard:
    cdef object _run_context, _sock, _air, _egress, _now, _news_of_links, _rng
    cdef Downlink _downlink
    cdef long long[::1] _digests
    cdef double[::1] _naps_until_s, _next_steps_s
    cdef double _links_due_s, _delay_s, _grid_lag_s
    cdef long long _frames_heard, _filed
    cdef _Numbers _checks
    cdef dict _wheel
    cdef list _queues, _phases_us, _recent_slots, _spare_slots

    @cython.locals(at=Py_ssize_t, end=Py_ssize_t, sender=cython.longlong, sent_s=double)
    cdef _carry(self, RadioModel air, bytes batch, double now)
    @cython.locals(
        at=Py_ssize_t, end=Py_ssize_t, sender=cython.longlong, sent_s=double, until_us=cython.longlong,
        ended=Transmission,
    )
    cdef _share_air(self, SharedAir air, bytes batch, double now, complete_until_s)
    @cython.locals(first=double, place=Py_ssize_t, slot=_Slot)
    cdef _file(self, bytes frame, double sent_s, Hearers hearers)
    @cython.locals(slot=_Slot)
    cdef _Slot _slot(self, long long number)
    @cython.locals(slot=_Slot, current=cython.longlong, number=cython.longlong)
    cpdef deliver(self)
    @cython.locals(
        queue=_Queue, digest=cython.longlong, at=Py_ssize_t, frames=Py_ssize_t, receiver=int, frame=bytes,
        wakes=bint,
    )
    cdef _enqueue(self, _Slot slot)
    @cython.locals(queue=_Queue, at=cython.longlong, place=Py_ssize_t)
    cdef _release(self, long long current)
    @cython.locals(nap_ends_at=cython.longlong)
    cdef long long _release_at(self, _Queue queue)

@cython.locals(sent_s=double)
cdef double _sent_s(bytes batch, Py_ssize_t frame_at, double now)
