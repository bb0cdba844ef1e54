"""The garbage collector's setting for the commands that read a whole site."""

import gc

_OBJECTS_A_COLLECTION = 100_000


def collect_garbage_seldom() -> None:
    """At Python's 700 objects, the collector keeps going through a large site's robots and tasks."""
    gc.set_threshold(_OBJECTS_A_COLLECTION)
