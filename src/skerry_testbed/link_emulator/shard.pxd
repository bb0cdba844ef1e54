cimport cython

from skerry_testbed.machine.rings cimport Rings
from skerry_testbed.machine.system_calls cimport ring_bell
from skerry_testbed.world.frame_digest cimport callee_in, digest_in

cdef double _SLOTS_A_SECOND
cdef long long _RADIO_BITS, _NEVER, _NEXT_FRAME, _RECENT_SLOTS

@cython.final
cdef class _Numbers:
    cdef Py_ssize_t count
    cdef int[::1] numbers

    cdef add(self, int number)

@cython.final
cdef class _Slot:
    cdef long long number, last_frame
    cdef list frames
    cdef _Numbers due, wakes

cdef class RadioShard:
    cdef object _run_context, _now, _lags
    cdef Rings _batches, _inboxes
    cdef int[::1] _nodes, _bells
    cdef long long[::1] _digests, _rung, _waking_until, _gap_ends_at
    cdef double[::1] _naps_until_s
    cdef double _links_due_s, _grid_lag_s
    cdef long long _number, _frames_heard, _filed
    cdef _Numbers _to_wake
    cdef dict _wheel
    cdef list _recent_slots, _spare_slots

    @cython.locals(slot=_Slot, current=cython.longlong, number=cython.longlong)
    cpdef turn(self)
    @cython.locals(
        numbers="const long long[::1]", count=Py_ssize_t, at=Py_ssize_t, first=Py_ssize_t, place=Py_ssize_t,
        frame_at=Py_ssize_t, frame_end=Py_ssize_t, radio=int, frame=bytes, slot=_Slot,
    )
    cdef _file(self, bytes batch)
    @cython.locals(slot=_Slot)
    cdef _Slot _slot(self, long long number)
    @cython.locals(digest=cython.longlong, callee=cython.longlong, at=Py_ssize_t, frames=Py_ssize_t, radio=int, frame=bytes)
    cdef _deliver(self, _Slot slot)
    @cython.locals(at=cython.longlong, nap_ends_at=cython.longlong, place=Py_ssize_t, radio=int)
    cdef _wake(self, long long current)
