"""Python loads this into a node whose wall clock is to jump. Its log keeps the true time, for the record."""

import logging
import os
import time
from pathlib import Path
from types import SimpleNamespace

_true_time = time.time
vars(logging)["time"] = SimpleNamespace(**vars(time))
time.time = lambda: _true_time() + float(Path(os.environ["CLOCK_ERROR"]).readlink().name)
