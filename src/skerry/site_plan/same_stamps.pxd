cimport cython

cdef bytes MARK, MARK_BEFORE_DIGEST

@cython.locals(data=cython.p_uchar)
cpdef list without_same_stamps(frames, bytes plan_digest)
