cimport cython

from skerry.auction.consensus.claim cimport epoch_of, induct_of, robot_of
from skerry.auction.consensus.claim_table cimport ClaimTable
from skerry.auction.gossip.inward cimport Inward

@cython.final
cdef class OwnRecords:
    cdef readonly double awaited_since_s
    cdef readonly dict _awaited, _to_tell
    cdef long long _me
    cdef ClaimTable _table
    cdef Inward _inward

    @cython.locals(record=bytes)
    cpdef overhear(self, list records, double logical_now_s)
    cdef bint _names_me(self, bytes record)
