cimport cython

cdef int _FRAMES_A_TURN

cdef class RadioIngress:
    cdef object _run_context, _shared_memory, _sock, _own_shard, _other_shards, _transport, _now, _traffic
    cdef object _record_bytes
    cdef long long _robots, _radios

    @cython.locals(records=list, _=int)
    cdef list _receive(self)
    @cython.locals(record=bytes, good=list, size=Py_ssize_t, sender=cython.longlong, head_bytes=Py_ssize_t)
    cdef list _count_and_forward(self, list records)
