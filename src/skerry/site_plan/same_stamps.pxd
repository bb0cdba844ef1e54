cimport cython

cdef bytes MARK, MARK_BEFORE_DIGEST

@cython.locals(stamps=Py_ssize_t)
cpdef without_same_stamps(frames, bytes plan_digest)
@cython.locals(start=Py_ssize_t, at=Py_ssize_t)
cdef bint _has(bytes frame, bytes part)
@cython.locals(at=Py_ssize_t)
cdef bint _begins_with(const unsigned char *frame, Py_ssize_t size, bytes mark)
