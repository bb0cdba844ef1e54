# 352. A `bench` vehicle on an old file picked a parcel up twice

## How it showed
A tester found it on real processes. The station was killed during a lift, and the robot restarted on a file from between its `Held` and the `Go`. A lost `Begun` does the same with no restart of the station.

## Cause
A vehicle with no load sensor doesn't renew a loading's hold from before its start. A `bench` vehicle was exempt from that. It relied on `Go.begun`, which the station may never have heard or may have forgotten.

## Fix
The exemption is gone.

## Test
`test_a_bench_vehicle_on_an_old_file_picks_no_parcel_again` in `tests/runtime/test_held_loadings.py`. The tester's script shows one pick.

## Cost
A `bench` robot that is killed between its `Held` and the `Go` leaves that task `unconfirmed`, as promise 1 allows ([382](382-a-bench-robot-killed-before-its-pick.md)). That is normally a few milliseconds. A cut no longer widens it beyond 3 s (350), but a crash of the station does.

## What was tried and failed
Nothing. Writing `begun` into the belt's file would not cover a lost `Begun`.

## Attempt to break it
A second tester read the fix, and ran the first tester's script again. Nothing was found.
