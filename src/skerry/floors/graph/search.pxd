cimport cython

@cython.locals(
    cells=Py_ssize_t, moves=Py_ssize_t, room=Py_ssize_t, head=Py_ssize_t, tail=Py_ssize_t, state=Py_ssize_t,
    back=Py_ssize_t, cell=Py_ssize_t, move=Py_ssize_t, heading=Py_ssize_t, earlier=Py_ssize_t, turn=int,
    forbidden=int, forbidden_cost=cython.longlong, cost=cython.longlong,
    paid=cython.longlong[::1], costs=cython.longlong[::1], stops=cython.longlong[::1],
    best=cython.uchar[::1], is_queued=cython.uchar[::1], after=cython.uchar[::1], turns=cython.uchar[::1],
    queue=cython.int[::1], onward=cython.int[::1], kinds=cython.int[::1],
)
cpdef tuple search(steps, step_costs, stop_costs, goals)
