# 1551. `StationNotReady` was silent for a drained station that was `lost`, or whose disk was full

The tester of the operator's tools suspected it from reading. `promtool test rules` showed it.

## Cause
A drain excuses only itself, since a drained station is still a mirror. `skerry status` kept that rule, but no gauge told a drain from a fault behind it.

## Fix
The gauge `skerry_unfit` does, by the same rule as `skerry status`, and the alert reads it.

## Test
`test_a_drain_does_not_hide_a_full_disk_from_the_alerts`, and a case in `deploy/alerts.test.yml`.

## Cost
One gauge.
