cimport cython

from skerry.auction.consensus.claim cimport bid_key_in, bid_s_of, eject_of, is_halted, rank_of, unpack

cdef int NOBODY
cdef double inf

@cython.final
cdef class Listing:
    cdef public list records, named_s, _claims, _in_order
    cdef public set reopened
    cdef public long long epoch, count, unclaimed, _oldest_rank, _weakest_key

    cpdef on_change(self, int slot, bint relisted)
    cpdef parcel(self, int slot)
    cpdef list in_order(self)
    cpdef long long oldest_rank(self)
    cpdef double dearest_s(self, double logical_now_s, bint halted)

cpdef bint has_parcel(bytes record)
