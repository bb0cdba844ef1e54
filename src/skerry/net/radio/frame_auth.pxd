cimport cython

from skerry.net.radio.keyed_hash cimport KeyedHash

cdef unsigned long long _STAMP_MASK

@cython.final
cdef class FrameMac:
    cdef public object _key
    cdef KeyedHash _hash

    cpdef bytes close(self, unsigned long long sender, unsigned long long stamp, bytes payload, bint greeting=*)
    cpdef bint is_authentic(self, bytes frame)
