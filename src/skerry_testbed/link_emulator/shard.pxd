cimport cython

from skerry_testbed.link_emulator.node_radio cimport Downlink, digest_in, socket_number

cdef double _SLOTS_A_SECOND
cdef long long _HOLD_SLOTS, _LEAD_SLOTS, _RECHECK_SLOTS, _NEVER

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

    @cython.locals(first=double, after_s=double)
    cdef _file(self, bytes frame, double sent_s, hearers)
    cdef _Slot _slot(self, long long number)
    @cython.locals(queue=_Queue, slot=_Slot, current=cython.longlong, digest=cython.longlong)
    cpdef deliver(self)
    @cython.locals(queue=_Queue, at=cython.longlong)
    cdef _release(self, list checks, long long current)
    @cython.locals(nap_ends_at=cython.longlong)
    cdef long long _release_at(self, _Queue queue)
