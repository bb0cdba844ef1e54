"""The test bed's commands, which it adds to `skerry` through entry points."""

from importlib.util import find_spec

# Most of these are imported late, so a missing one would otherwise show only at the end of a run.
if not all(map(find_spec, ("aiohttp", "matplotlib", "scipy"))):
    raise ImportError("it needs the test bed: pip install 'skerry[testbed]'")
