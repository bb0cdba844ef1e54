cimport cython

cdef long long _COLUMNS

@cython.final
cdef class DriveTable:
    cdef const unsigned short[::1] _steps, _legs
    cdef Py_ssize_t _columns
    cdef bint _has_legs
    cdef double _cell_m, _traffic_factor, _turn_s, _accel_m_s2

    @cython.locals(at=Py_ssize_t, time_s=double)
    cpdef double time_s(self, Py_ssize_t cell, Py_ssize_t column, double speed_m_s)
    @cython.locals(row=Py_ssize_t, column=Py_ssize_t, key=cython.longlong, farthest=cython.longlong, keys=list)
    cpdef list nearest(self, Py_ssize_t cell, Py_ssize_t count, long long first)
