# 4036. A lift started a vehicle in a pause

The tester of connectors found it. A drop failed, the fleet was paused, and a person took the vehicle away. When it was handed back, it drove to the chute and dropped.

`PausedChassis` let every lift through, with its drive and its repeats. It now passes on only one that the chassis says is running or has finished, also after a restart. The driver reports a failure for a second before it gives any new order, so the pause always comes first.

The tests are in `tests/vehicles/test_lifts_in_a_pause.py`. A lift that a station orders just as the pause begins now waits for the resume.
