# The figures after the third round
