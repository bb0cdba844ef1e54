cimport cython

from skerry.auction.consensus.records cimport RecordStore
from skerry.auction.gossip.naps cimport Naps
from skerry.auction.gossip.neighbours cimport Neighbours
from skerry.model.flat cimport Dice, FlatTable

cdef double inf, _UNHEARD_S, _LATELY_S, _JAMMED_AFTER_S, _AT_ONCE_S, _AGAIN_S, _HASTY_SHARE, _FORGOTTEN_AFTER_S
cdef long long BUSY, QUIET, REPLY, FEW, NOBODY, _DIGESTS_REMEMBERED, _FEW_SENDERS, _QUESTION_OVERHEAD_BYTES
cdef double _PUSH_AFTER_S, _LATE_HOPS_A_QUESTION, _SAVED_UP_S, _LATE_HOPS_LATELY
cdef Py_ssize_t _CHANGES_KEPT, _PUSHERS, _TRIES_IN_A_ROW, _DIGEST, _SENT_S, _ASK_S, _TRIES

@cython.final
cdef class AntiEntropy:
    cdef Dice _dice
    cdef readonly FlatTable differences
    cdef public double _rested_s
    cdef readonly double ask_s, _patience, _summary_share
    cdef RecordStore _store
    cdef Neighbours _neighbours
    cdef Naps _naps
    cdef Py_ssize_t _latest
    cdef long long _behind
    cdef readonly list _changed_keys
    cdef double _pushed_s, _paid_s
    cdef long long[4] _senders
    cdef double[4] _heard_s
    cdef long long[128] _digests
    cdef double[128] _held_until_s

    cpdef on_change(self, long long former_digest, list keys, double logical_now_s)
    cpdef list missed_by(self, long long sender, long long digest, double sent_s)
    cpdef compare(self, long long sender, long long digest, long long flags, double sent_s, bint to_me, bint in_waves=*)
    cdef bint _is_behind(self, long long digest)
    cpdef tuple question(self, Py_ssize_t room_bytes, double logical_now_s)
    cpdef bytes summary(self, Py_ssize_t room_bytes)
    cdef Py_ssize_t _choose(self, double logical_now_s)
    cdef _put_off_strong_links(self, long long peer, double logical_now_s)
    cdef _note_sender(self, long long sender, double sent_s)
    cdef bint hears_few(self, double logical_now_s)
    cdef bint has_heard_few_since(self, double since_s)
    cdef double _last_heard_s(self)
    cdef bint _was_held(self, long long digest, double sent_s)
    cdef _pace(self, Py_ssize_t row, Py_ssize_t summary_bytes, double logical_now_s)
