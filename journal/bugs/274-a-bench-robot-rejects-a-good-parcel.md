# 274. A bench robot that restarts rejects a parcel that it could deliver (open)

## How it showed
In two stories of the site audit, with `give_up_s` and `eject_patience_s` at 50. Every file was kept, and both parcels ended `carrier_lost`, which was true. At 7669aca both were delivered.

- `carrier-restarts-late`: a chute is away for 43 s, and then the robot that waits for it is off for 8 s. That breaks C28.
- `carrier-restarts-in-a-split`: the wire is split three and three, and a loaded robot is off for 52 s. It rejected the parcel while the ledger could not commit and its eject station ran. That breaks C26.

In `clocks-jump`, a robot that was off for 0.6 s, while its clock was changed, rejected its parcel too.

## Cause
hardware.md gives the rule: a `bench` vehicle that restarts more than `eject_patience_s` after its pick takes the parcel to a reject lane. That came with the fix of bug 179, which was a false outcome and so worse.

## Fix
None yet.

## Test
`test_a_short_restart_after_a_wait_for_the_chute_costs_no_parcel` in `tests/runtime/test_bench_vehicle.py`, expected to fail.

## Cost
None.

## What was tried and failed
Nothing.
