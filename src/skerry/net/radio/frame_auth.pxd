cimport cython

cdef int _HEAD_BYTES, _TAG_BYTES
cdef unsigned long long _STAMP_MASK
cdef object _update, _digest, compare_digest

@cython.final
cdef class FrameMac:
    cdef public object _key, _begin_tag

    cpdef bytes close(self, unsigned long long sender, unsigned long long stamp, bytes payload, bint greeting=*)
    @cython.locals(data=cython.p_char, tag_at=Py_ssize_t)
    cpdef bint is_authentic(self, bytes frame)
