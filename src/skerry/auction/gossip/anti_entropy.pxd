from skerry.auction.consensus.records cimport RecordStore
from skerry.auction.gossip.naps cimport Naps
from skerry.auction.gossip.neighbours cimport Neighbours

cdef double inf, _LATELY_S, _JAMMED_AFTER_S, _AT_ONCE_S, _AGAIN_S, _FORGOTTEN_AFTER_S
cdef int SALTS, BUSY, REPLY, FEW, _DIGESTS_REMEMBERED, _TRIES_IN_A_ROW

cdef class AntiEntropy:
    cdef public dict differences, _heard_s, _held_until_s
    cdef public double ask_s, _rested_s, _changed_s
    cdef public RecordStore _store
    cdef public Neighbours _neighbours
    cdef public Naps _naps
    cdef public object _config, _random

    cpdef on_change(self, former_digest, double logical_now_s)
    cpdef compare(self, sender, message, double sent_s, bint to_me)
    cpdef question(self, room_bytes, double logical_now_s)
    cdef bint _hears_few(self, double logical_now_s)
    cpdef bytes summary(self, room_bytes)
    cdef bint _was_held(self, digest, double sent_s)
    cdef _pace(self, difference, summary_bytes, double logical_now_s)
