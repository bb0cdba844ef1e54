cimport cython

@cython.locals(ms=cython.longlong)
cpdef long long ms_of(double seconds)

cdef class Agenda:
    cdef readonly list _busy
    cdef readonly dict _items

    @cython.locals(items=list)
    cdef list at(self, ms)
    cpdef list take(self, ms)

cdef class Timeline:
    cdef public long long ms
    cdef public double now
    cdef public list busy
    cdef public Agenda calls

    cpdef after(self, long long delay_ms, call)
    @cython.locals(busy=list, ms=cython.longlong)
    cpdef long long advance(self, long long latest_ms)
