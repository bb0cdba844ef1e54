cimport cython

cdef int RECORD_BYTES, _DIGEST_BYTES, _MASK_BYTES, _SLOT_COLUMN, _ROBOT_COLUMN

@cython.locals(data=bytearray, former=bytes, record=bytes, mask_at=Py_ssize_t, mask=int, bit=int, column=int)
cpdef bytes shorten(records)
@cython.locals(rows=bytearray, row=bytearray, at=Py_ssize_t, mask=int, column=int)
cdef bytes _restore(bytes data)
