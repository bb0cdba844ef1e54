cimport cython

from skerry.auction.consensus.records cimport RecordStore
from skerry.model.flat cimport FlatTable, as_bytes, bits_in, number_at

cdef int RECORD_BYTES, NOBODY, _CALLEE_AT, _WAVE_AT, _DEPTH_AT, _FLAGS_AT, _MASK_BYTES, _SLOT_COLUMN, _ROBOT_COLUMN
cdef int QUESTION, HELLO, RECORDS, REPORTS, ADVERTS, ITEM_FRAMING_BYTES, LEAST_ITEM_BYTES, MOST_RECORD_BYTES
cdef bytes _NO_RECORD
cdef bytearray _BLANK

@cython.final
cdef class Message:
    cdef readonly bytes frame
    cdef readonly long long digest, flags, peer, callee, wave, depth
    cdef readonly Py_ssize_t summary_at, summary_end, hello_at, hello_end, records_at, records_end
    cdef readonly Py_ssize_t reports_at, reports_end, adverts_at, adverts_end
    cdef Py_ssize_t _at, _end
    cdef unsigned char[26] _record

    cdef bint read_head(self, bytes frame, Py_ssize_t at, Py_ssize_t end)
    cpdef bint read(self, bytes frame, Py_ssize_t at, Py_ssize_t end)
    cpdef bytes summary(self)
    @cython.locals(at=Py_ssize_t, mask=cython.longlong, is_masked=bint)
    cpdef list records(self, RecordStore but_those_in)
    cdef Py_ssize_t _pass(self, int part) except -1

cdef bint _are_items(bytes frame, Py_ssize_t at, Py_ssize_t end)

@cython.final
cdef class Draft:
    cdef readonly Py_ssize_t size
    cdef Py_ssize_t _parts, _part_at
    cdef bytearray _data

    cpdef begin(self, long long callee, long long wave, long long depth)
    cpdef ask(self, long long peer, bytes summary)
    cpdef add(self, int part, bytes contents)
    cpdef add_item(self, int part, bytes item)
    cdef add_held_item(self, int part, FlatTable table, Py_ssize_t cell)
    @cython.locals(data=cython.p_char)
    cpdef bytes finish(self, long long digest, int flags)
    cdef Py_ssize_t _extend(self, int part, Py_ssize_t size) except -1
    cdef _put_number(self, Py_ssize_t at, Py_ssize_t size, long long number)

@cython.locals(
    data=bytearray, former=bytes, record=bytes, at=Py_ssize_t, mask_at=Py_ssize_t, mask=int, bit=int, is_masked=bint,
    written=cython.p_char,
)
cpdef bytes shorten(list records)
