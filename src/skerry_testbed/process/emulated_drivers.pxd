cimport cython

cdef object _decode, _encode
cdef int DRAIN_LIMIT

cdef class WorldClient:
    cdef public list reports, messages
    cdef object _hello, _sock, _poll

    cpdef tell(self, call)
    cpdef bytes wait(self, most_bytes=*)
    @cython.locals(_=int)
    cpdef listen(self)

cdef class ChassisNews:
    cdef WorldClient _world_client
    cdef object _on_report

cdef class EmulatedDock:
    cdef WorldClient _world_client
    cdef bint _alone
