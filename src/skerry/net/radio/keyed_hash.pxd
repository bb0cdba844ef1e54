cimport cython

@cython.final
cdef class KeyedHash:
    cdef unsigned long long[8] _keyed

    cpdef bytes seal(self, unsigned long long head, bytes payload)
    cpdef bint is_sealed(self, bytes frame)
