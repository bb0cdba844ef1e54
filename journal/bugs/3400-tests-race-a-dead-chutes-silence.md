# 3400. Four tests raced a dead chute's silence

## How it showed
On a busy machine, the follower's test in `tests/client/test_dead_station.py` waited 90 s for a pickup in vain. Its robot had needed five seconds to start.

## Cause
The test killed the chute, so that a parcel would stay on its carrier, and only then had the parcel picked up. But a station withholds a parcel whose chute has been silent for about 4.5 s. The product was right.
Three more tests did the same, in `tests/archive/test_live_site.py`, `tests/client/test_late_and_misdirected.py` and `tests/runtime/test_sorting_site.py`.

## Fix
`Bench.unplug_dock` restarts the chute with no dock link. It answers on the wire, so the parcel is offered for as long as it takes, but it can't unload. Each test kills the chute after the pickup, and goes on from the same state with the same assertions.
