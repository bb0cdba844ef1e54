cimport cython

from skerry.site_plan.same_stamps cimport without_same_stamps

cdef class RoutineSteps:
    cdef public object _bidder, _step_bidder, _vehicle, _plan_port, _wishes
    cdef public double _due, _report_at, _read_at

    @cython.locals(vehicle_due=double, due=double, wake=double)
    cpdef step(self, double now, frames)
