# 50. A lone station whose chutes are dead gives no outcome unless a client polls

## How it showed
The only eject station of a site with one induct station died. A client that followed the stream or listed tasks never got an outcome. With no client at all, a task still waited after an hour.

## Cause
An eject station's silence counts only while something shows that the wire works. Without mirrors that is a client's request, and the stream and the list did not pass where that is noted.

## Fix
They now take the same path as every request ([5](05-a-mirrors-list-omits-saved-tasks.md)). A stream that follows asks again every 4 s, and each request counts for 5 s.
With no client, a station that has no mirrors counts the silence all the same once it has lasted for `no_robot_s`. Its ledger works, and an eject station that a working ledger can't reach for long enough is gone.

## Test
In `tests/induct/test_quorum_read.py`: `test_a_reader_shows_a_lone_station_that_its_wire_works` and `test_a_lone_station_ends_its_tasks_though_no_client_asks` fail without the fix.
`test_but_its_own_dead_cable_costs_no_parcel_until_then` holds the other side.

## Cost
A lone station whose own cable is dead for over 65 minutes takes its eject stations for gone. So it does after `give_up_s` if a stream is open, for as long as it takes that connection for open.

## What was tried and failed
The test first asked for `eject_down` within ten minutes, with no robot and no client. Dead chutes and a dead cable give the station the same silence, so that would let a short split cost parcels. It now allows the hour.

## Attempt to break it
A stream outlived its dead cable ([239](239-a-stream-outlives-its-cable.md)). With the fix taken out, only the case with a robot fails: the other ends by way of bug 54's fix.
