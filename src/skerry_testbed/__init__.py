"""The test bed: an emulated warehouse that runs Skerry's nodes, and checks what they did."""

import time

from skerry.compiled import use_if_built

STARTED_AT = time.monotonic()
"""When the command began to load the test bed. A run's time to start is counted from this."""

BUILD = use_if_built(__file__)
