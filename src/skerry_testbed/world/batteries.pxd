cimport cython

cdef double _EMPTY, inf

@cython.final
cdef class _Terms:
    cdef public double since_s, charge, working_until_s, charging_from_s
    cdef public bint crashed

@cython.final
cdef class Batteries:
    cdef readonly list _terms
    cdef double _run_s, _idle_share, _charge_s, _plug_s

    @cython.locals(terms=_Terms, charge=double, draining_s=double, working_s=double)
    cpdef double charge(self, Py_ssize_t robot, double now) except? -1
    @cython.locals(terms=_Terms)
    cpdef update(
        self, Py_ssize_t robot, double now, double working_until_s, double on_charger_since_s, bint crashed
    )
    @cython.locals(terms=_Terms, run_s=double, working_s=double)
    cpdef double empty_s(self, Py_ssize_t robot) except? -1
