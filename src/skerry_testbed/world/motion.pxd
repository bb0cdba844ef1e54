cimport cython

from skerry_testbed.world.positions cimport Positions

cdef Py_ssize_t _TERMS

cdef class Motion:
    cdef public list trips, ways, marks, ends_s
    cdef readonly list _phases, _changes_s
    cdef object _fleet_setup, _ground, _accel, _turn_s, _last_cells, _starts_s
    cdef bint _is_grid
    cdef double[::1] _terms

    @cython.locals(
        terms=cython.double[::1], positions=Positions, robot=Py_ssize_t, at=Py_ssize_t, way=list,
        since_s=double, done=double, behind=Py_ssize_t,
    )
    cpdef tuple positions(self, double now)
    @cython.locals(at=Py_ssize_t)
    cdef _note_phase(self, robot, now)
    cdef _phase(self, robot, now)
    cdef double _steps(self, Py_ssize_t robot, double done)
