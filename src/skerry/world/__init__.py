"""The test world of scenarios/FORMAT.md: pure, and shared by the real-time and virtual-time drivers.

From a `scenario` and its seed come the `cast`, the `load` and the schedule of `faults`. What happens in a run
is a stream of `facts`: `physics` decides them, and `motion`, `health` and `links` follow them. `air` carries
frames over the links, and the `client` submits the load. Times are on the true clock, from the run's start.
"""
