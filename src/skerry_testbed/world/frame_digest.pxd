cimport cython

cdef int DIGEST_AT, DIGEST_END

@cython.locals(at=Py_ssize_t)
cpdef long long digest_in(bytes data, Py_ssize_t start, Py_ssize_t end)
