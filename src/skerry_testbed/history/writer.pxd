cdef Py_ssize_t _ROW_BYTES
cdef object _pack_row

cdef class Writer:
    cdef public object clock

    cpdef view(self, node, task_key, claimant)
    cpdef count(self, counter, by=*)

cdef class NodeRecorder:
    cdef public set claimed
    cdef public Writer _writer
    cdef public object _node
    cdef Writer _counter

cdef class MemoryWriter(Writer):
    cdef public object events, counters, _views

    cpdef view(self, node, task_key, claimant)
    cpdef count(self, counter, by=*)

cdef class FileWriter(Writer):
    cdef public object _path, _events, _window, _counts
    cdef public dict _slots, _files
    cdef Py_ssize_t _window_at, _at, _window_end

    cpdef view(self, node, task_key, claimant)
    cpdef count(self, counter, by=*)
