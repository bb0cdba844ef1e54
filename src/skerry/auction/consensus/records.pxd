cimport cython

cdef int _BUCKETS, _FEWEST_BUCKETS, _RECORD_BYTES
cdef unsigned long long _FNV_BASIS, _FNV_PRIME, _LOW_32_BITS, _SCRAMBLE_HIGH, _SCRAMBLE_LOW

@cython.final
cdef class RecordStore:
    cdef public unsigned int digest
    cdef public list _by_owner
    cdef readonly dict shown
    cdef public set _used_buckets
    cdef unsigned int[::1] _hashes, _record_hashes
    cdef double[::1] _changed_s
    cdef unsigned char[513] _summary

    @cython.locals(place=int)
    cpdef list slots_of(self, int owner)
    cpdef bytes held(self, bytes key)
    cpdef bytes shown_for(self, bytes key)
    cpdef bytes shown_under(self, long long key)
    @cython.locals(slots=list, place=int, slot=Py_ssize_t)
    cdef bytes _held_under(self, long long key)
    @cython.locals(owner=int, column=Py_ssize_t)
    cdef bint shows(self, const unsigned char *record)
    @cython.locals(owner=int, slot=int, bucket=int, former=bytes)
    cpdef put(self, bytes key, bytes record, double logical_now_s)
    cpdef show(self, bytes key, bytes record, double logical_now_s)
    @cython.locals(bucket=int, change=cython.uint)
    cdef _rehash(self, int owner, int slot, bytes former, bytes record, double logical_now_s)
    @cython.locals(width=int)
    cpdef bytes summary(self, int salt, Py_ssize_t most_bytes)
    @cython.locals(slots=list, width=Py_ssize_t, place=int, owner=int, slot=int, bucket=int, at=int)
    cpdef list differing(self, bytes summary, double settled_s)
    @cython.locals(at=int, bucket=int, folded=cython.uint)
    cdef _fold(self, int salt, int width)

cdef long long _number_of(bytes key)
cdef int _bucket_of(int owner, int slot)
@cython.locals(mixed=cython.ulonglong, column=int)
cdef unsigned int _hash(const unsigned char *record)
cdef int _place_of(int owner)
cdef int _place_in_buckets(int owner, int slot)
