cpdef double sqrt(double number) except? -1
