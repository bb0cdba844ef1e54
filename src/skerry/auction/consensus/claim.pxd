cimport cython

cdef long long _MOBILE, _LATEST, _STEPS_A_SECOND

cpdef long long task_key_of(bytes record)
cpdef long long induct_of(bytes record)
cpdef long long epoch_of(bytes record)
cpdef long long slot_version_of(bytes record)
cpdef long long bid_key_in(bytes record)
cpdef long long robot_of(bytes record)
cpdef long long expiry_of(bytes record)
cpdef long long eject_of(bytes record)
cpdef long long rank_of(bytes record)
@cython.locals(high=cython.longlong)
cdef long long _read_32_bits(bytes record, Py_ssize_t at)
cpdef bint is_halted(long long bid_key)
cpdef double bid_s_of(long long bid_key)
cpdef unpack(bytes record)
cpdef bint has_bid(bytes record)
