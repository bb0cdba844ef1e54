cimport cython

cdef Py_ssize_t _CELL_BYTES, _REMOVED, _SPARE_ROWS, _MOST_SLACK
cdef long long _GOLDEN, _ODD_BITS, _ODD_PAIRS, _ODD_NIBBLES

@cython.final
cdef class FlatTable:
    cdef readonly Py_ssize_t count
    cdef Py_ssize_t _columns, _mask, _first, _end, _cells
    cdef readonly long long[::1] ints
    cdef readonly double[::1] floats
    cdef unsigned char[::1] octets
    cdef bytearray _buffer

    cpdef Py_ssize_t find(self, long long key) except -1
    cpdef Py_ssize_t add(self, long long key) except -1
    cpdef remove(self, Py_ssize_t row)
    cpdef discard(self, long long key)
    cpdef clear(self)
    cpdef Py_ssize_t after(self, Py_ssize_t row) except -1
    cpdef put_string(self, Py_ssize_t cell, bytes data, Py_ssize_t at, Py_ssize_t end)
    cdef Py_ssize_t string_bytes(self, Py_ssize_t cell) except -1
    cdef copy_string(self, Py_ssize_t cell, bytearray into, Py_ssize_t at)
    @cython.locals(data=cython.p_char)
    cpdef bytes string(self, Py_ssize_t cell)
    cpdef Py_ssize_t compare_string(self, Py_ssize_t cell, bytes data, Py_ssize_t at, Py_ssize_t end) except? -999
    cdef Py_ssize_t _slot_of(self, long long key) except -1
    cdef _make_room(self)
    @cython.locals(slots=Py_ssize_t)
    cdef _allocate(self, Py_ssize_t rows)

@cython.final
cdef class Dice:
    cdef long long _state

    cpdef double roll(self)

cpdef bytes as_bytes(bytes piece)
@cython.locals(number=cython.longlong)
cpdef long long number_at(bytes data, Py_ssize_t at, Py_ssize_t size) except -1
cpdef long long bits_in(long long word) except -1
