from skerry.auction.consensus.records cimport RecordStore

cdef double inf
cdef int KEY_BYTES

cdef class SendQueue:
    cdef public dict unsent, repeating
    cdef public double repeat_s
    cdef public RecordStore _store
    cdef public object _config
    cdef public set _unconfirmed

    cpdef confirm(self, neighbour)
    cpdef list peek(self, most)
    cpdef on_sent(self, records, doubtful, double repeat_s, rides)
