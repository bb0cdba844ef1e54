cimport cython

from skerry_testbed.machine.system_calls cimport receive_message

cdef int DRAIN_LIMIT
cdef object _decode, _encode

@cython.final
cdef class WorldClient:
    cdef public list reports, messages
    cdef object _hello, _sock
    cdef int _fd

    cpdef tell(self, call)
    cpdef listen(self)
    cdef bytes _receive(self, bint waits)

@cython.final
cdef class ChassisNews:
    cdef WorldClient _world_client
    cdef object _on_report

@cython.final
cdef class EmulatedDock:
    cdef WorldClient _world_client
    cdef bint _is_alone
