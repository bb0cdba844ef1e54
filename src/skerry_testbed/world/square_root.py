"""The square root, for compiled modules. `math.sqrt` would cost them two Python objects and a call."""

import math


def sqrt(number: float) -> float:
    return math.sqrt(number)
