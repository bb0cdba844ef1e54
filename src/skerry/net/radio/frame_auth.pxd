cimport cython

cdef int _HEAD_BYTES, _TAG_BYTES
cdef unsigned long long _TIME_MASK, _TIME_SHIFT

cdef class Opened:
    cdef readonly unsigned long long head
    cdef readonly int sender
    cdef readonly double sent_s
    cdef readonly bint greeting
    cdef readonly bytes payload
    cdef public bint has_newer_key

cdef class FrameMac:
    cdef public object _key, _keyed

    @cython.locals(data=cython.p_char, tag_at=Py_ssize_t)
    cpdef open(self, bytes frame)
