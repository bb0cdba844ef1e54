# 111. A station is ready though nothing commits

## How it showed
On the fake site a station was ready throughout a minute, and a submission got 503: when nothing that it sent arrived, and when two of six were dead and two others had restarted. With three mirrors on full disks it was ready for 24 s of 60.

## Cause
`Replica.in_touch` went by the failure detector, which any message satisfies. A mirror that is deaf, outside the generation or unable to write still sends messages.

## Fix
A mirror counts only if it has replied to the heartbeat within 1.5 s, in the same generation. It counts again at its next reply. Outcomes age by the same rule.

## Test
`test_a_station_that_hears_its_mirrors_and_is_not_heard_is_not_ready` and the two after it, in `tests/induct/test_quorum_read.py`. All fail without the fix.

## Cost
While too many replies are late, a submission gets its 503 at once. With 10% loss and one of three dead, the station was unready at 1 look of 300, and before at none.

## What was tried and failed
Nothing failed.

## Attempt to break it

In 264 random runs with crashes, pauses, empty disks and cuts, a station was ready exactly when it then saved a task. It stayed ready for ten minutes with a fifth of the wire's datagrams lost, and six real stations answered 2,022 probes with 200 while they saved 6,858 tasks in 40 s.
