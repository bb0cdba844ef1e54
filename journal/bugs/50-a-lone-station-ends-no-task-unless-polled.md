# 50. A lone station whose chutes are dead gives no outcome unless a client polls

## How it showed
The only eject station of a site with one induct station died. A client that followed the stream or listed tasks never got an outcome.

## Cause
An eject station's silence counts only while something shows that the wire works. Without mirrors that is a client's request, and the stream and the list did not pass where that is noted.

## Fix
They now take the same path as every request ([5](05-a-mirrors-list-omits-saved-tasks.md)). A stream that follows asks again every 4 s, and each request counts for 5 s.

## Test
`test_a_reader_shows_a_lone_station_that_its_wire_works` in `tests/induct/test_quorum_read.py`. It fails without the fix.

## Cost
A stream counts for as long as the station takes its connection for open. So a lone station whose own cable is pulled for longer than `give_up_s`, with a stream open, takes its eject stations for gone.

## What was tried and failed
Nothing failed. With no stream open and only rare requests, the silence still adds up slowly, since the station can't tell dead chutes from its own dead cable.

## Attempt to break it
With no client at all, a task still waited after an hour. `test_a_lone_station_ends_its_tasks_though_no_client_asks` shows it, and is expected to fail.
It was not mended: dead chutes and a dead cable give the station the same silence, so ending these tasks would also give up the parcels of chutes that work.
