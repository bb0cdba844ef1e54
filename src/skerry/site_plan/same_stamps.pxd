cimport cython

cdef bytes MARK, MARK_BEFORE_DIGEST

@cython.locals(stamps=Py_ssize_t)
cpdef without_same_stamps(frames, bytes plan_digest)
cdef bint _begins_with(bytes frame, bytes mark)
