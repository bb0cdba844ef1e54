cimport cython

cdef double _INFINITY

@cython.locals(
    holders="long long[::1]", chosen="long long[::1]", reached_from="long long[::1]", is_settled="long long[::1]",
    prices="double[::1]", distances="double[::1]", row=Py_ssize_t, new_row=Py_ssize_t, column=Py_ssize_t,
    nearest=Py_ssize_t, offset=double, least=double, distance=double,
)
cpdef list cheapest_columns(const double[::1] costs, Py_ssize_t rows, Py_ssize_t columns)
