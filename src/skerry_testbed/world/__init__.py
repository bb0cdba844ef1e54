"""The test world of scenarios/FORMAT.md: pure, and shared by the real-time and virtual-time drivers.

From a `scenario` and its seed come the `fleet_setup`, the `load` and the `fault_schedule`. What
happens in a run is a stream of `physical_events`: `physics` decides them, and `motion`, `active_faults` and
`radio_links` follow them. `radio_model` carries frames over the links, and the `load_client` submits the
load. Times are on the true clock, from the run's start.
"""
