cimport cython

cdef int CALLEE_AT, CALLEE_END, DIGEST_AT, DIGEST_END

@cython.locals(at=Py_ssize_t)
cpdef long long digest_in(bytes data, Py_ssize_t start, Py_ssize_t end)
cpdef long long callee_in(bytes data, Py_ssize_t start, Py_ssize_t end)
