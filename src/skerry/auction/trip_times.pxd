cimport cython

from skerry.floors.drive_table cimport DriveTable

cdef long long _FIRST_INDUCT, NOBODY

@cython.final
cdef class Trips:
    cdef public object stay
    cdef readonly Py_ssize_t cell
    cdef readonly double free_in_s, speed_m_s
    cdef object _context
    cdef DriveTable _table
    cdef long long _positions, _corrected
    cdef double _corrected_s, _excess_s

    cpdef double drive_s(self, long long induct)
    cpdef double cost_s(self, long long induct)
    @cython.locals(trips=Trips)
    cpdef Trips delayed(self, double free_in_s)
