# 2010. The fuzzer's operator stops asking for a retirement

## How it showed
Fuzz seed 30385059 failed with "induct-1 saved no task in 60 s without a fault".

## Cause
The check was wrong. On a site of two, induct-0 is paused for good. The operator begins to ask for its retirement at 33 s, but induct-1 is down until 67 s, and then waits for its plan to be confirmed. The client's last reading, before 76 s, dropped the operator's request.
The check of recovery left induct-0 paused, since its retirement had been asked for, and nobody asked again. A ledger of two rightly saves nothing while one station is neither back nor written off.

## Fix
The load client puts off the operator's requests to retire during the last reading, and goes on with them when the check of recovery begins. The check's limits are unchanged. Drains were dropped in the same way, which was the first half of [bug 1849](1849-the-check-of-recovery-fails-sound-sites.md).

## Test
`test_a_retirement_that_the_last_reading_has_interrupted_is_asked_for_again` in `tests/world/test_load_client.py`, and the seed in `tests/fuzz/test_open_seeds.py`. At 0.4.0 the seed fails, and passes with this change alone.

## Cost
None.
