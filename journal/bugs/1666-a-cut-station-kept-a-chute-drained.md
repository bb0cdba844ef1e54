# 1666. A station behind a cut kept a working chute drained, and hid its death

## How it showed
The tester of the operator's tools drained a chute and a robot, cut one station of five from the wire, and undid both drains. `skerry status` and the console still showed them as drained. When both were killed, neither was listed, and `EjectSilent` did not fire.

## Cause
Where stations differ, the latest news counts. The poller and the alerts believed any station that said drained or full, and could not tell how old its word was.

## Fix
Each station tells the version of each drain, and only those with the highest count. So an old word can't hide that a new drain is pending either.
It also tells how long ago a chute said that it is full. That is left out once any station has heard the chute over 15 s later.

`RobotSilent` was not changed. A cut station that has missed a robot's drain can still raise it for that robot, but hides nothing.

## Test
`test_nor_does_the_old_drain_of_a_station_that_is_cut_from_the_wire`, the test after it, and the last case of `deploy/alerts.test.yml`.

## Cost
`/v1/robots` has one more number for each node that has ever been drained, and `/metrics` up to two more gauges for each chute. The wire carries nothing more.
