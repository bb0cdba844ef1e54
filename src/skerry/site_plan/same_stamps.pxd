cimport cython

cdef bytes FROM_NOBODY, MARK, MARK_BEFORE_DIGEST

@cython.locals(stamps=Py_ssize_t)
cpdef without_same_stamps(frames, bytes plan_digest)
@cython.locals(at=Py_ssize_t)
cdef bint _begins_with(const unsigned char *frame, Py_ssize_t size, bytes mark)
