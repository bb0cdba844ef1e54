cimport cython

cdef class RoutineSteps:
    cdef public object _bidder, _step_bidder, _vehicle, _plan_port, _wishes
    cdef public double _due, _report_at

@cython.locals(frame=bytes, has_any=bint)
cdef bint _has_plan_frame(frames)
