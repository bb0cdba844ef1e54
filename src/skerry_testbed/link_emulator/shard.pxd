cimport cython

from skerry_testbed.link_emulator.node_radio cimport Downlink, socket_number
from skerry_testbed.world.csma cimport SharedAir, Transmission
from skerry_testbed.world.frame_digest cimport digest_in
from skerry_testbed.world.radio_model cimport Hearers, RadioModel

cdef double _SLOTS_A_SECOND
cdef long long _HOLD_SLOTS, _LEAD_SLOTS, _RECHECK_SLOTS, _NEVER, _HEAD_BYTES

cdef class _Queue:
    cdef list frames
    cdef long long receiver, queued_at, waking_at, gap_ends_at, check_at

cdef class _Slot:
    cdef list due, checks

cdef class RadioShard:
    cdef object _run_context, _sock, _air, _egress, _now, _news_of_links, _rng
    cdef Downlink _downlink
    cdef long long[::1] _digests
    cdef double[::1] _naps_until_s, _next_steps_s
    cdef double _links_due_s, _delay_s, _grid_lag_s
    cdef long long _frames_heard
    cdef dict _wheel
    cdef list _queues, _phases_us

    @cython.locals(at=Py_ssize_t, end=Py_ssize_t, sender=cython.longlong, sent_s=double)
    cdef _carry(self, RadioModel air, bytes batch, double now)
    @cython.locals(
        at=Py_ssize_t, end=Py_ssize_t, sender=cython.longlong, sent_s=double, until_us=cython.longlong,
        ended=Transmission,
    )
    cdef _share_air(self, SharedAir air, bytes batch, double now, complete_until_s)
    @cython.locals(first=double, place=Py_ssize_t, due=list)
    cdef _file(self, bytes frame, double sent_s, Hearers hearers)
    cdef _Slot _slot(self, long long number)
    @cython.locals(
        queue=_Queue, slot=_Slot, current=cython.longlong, digest=cython.longlong, number=cython.longlong,
        at=Py_ssize_t, frame=bytes, wakes=bint, checks=list,
    )
    cpdef deliver(self)
    @cython.locals(queue=_Queue, at=cython.longlong)
    cdef _release(self, list checks, long long current)
    @cython.locals(nap_ends_at=cython.longlong)
    cdef long long _release_at(self, _Queue queue)

@cython.locals(sent_s=double)
cdef double _sent_s(bytes batch, Py_ssize_t frame_at, double now)
