cdef int ITEM_FRAMING_BYTES, _MOST_WAITING

cdef class AdvertQueue:
    cdef public dict _waiting

    cpdef add(self, bytes advert)
    cpdef count_copies(self, heard)
    cpdef list take(self, room_bytes, set current, double enough_copies)
