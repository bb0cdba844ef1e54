# 1149. An orderly restart kept a permit for good

## How it showed
The tester of the chutes stopped an eject station with SIGTERM while a carrier waited there, and then drained it. The carrier stayed though its other chute was free, and the task ended `unconfirmed`.

## Cause
Only the incarnation that has a permit can say that it is unused, and SIGTERM ended it like a crash. Nor did anybody recall the permits of earlier incarnations, so four of them filled the row's list.

## Fix
Before SIGTERM or a new plan ends it, the station records its permits as unused and asks for no more. After SIGTERM it also waits for an unloading that is under way, for 3 s at most. Each request carries what the station has recorded as unused, and the ledger releases that, as it would after a recall. So it can open a new round of permits.

## Test
`test_orderly_restarts_of_a_chute_leave_no_permit_in_doubt` in `tests/induct/test_changing_chutes.py`, and `tests/runtime/test_eject_process.py`.

## Cost
An eject station takes up to a quarter of a second longer to stop, or 3 s in an unloading.

## What was tried and failed
Nothing failed. A recall at each new incarnation was not built: it also takes back the present request, so after a real crash it would never end.
