"""What `square_root.py` does."""

from libc cimport math


cpdef double sqrt(double number) except? -1:
    if number < 0:
        raise ValueError("math domain error")
    return math.sqrt(number)
