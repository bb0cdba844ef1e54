cimport cython

cdef int _HEAD_BYTES, _TAG_BYTES
cdef unsigned long long _STAMP_MASK

cdef class FrameMac:
    cdef public object _keyed

    @cython.locals(head=cython.ulonglong)
    cpdef open(self, bytes frame)
