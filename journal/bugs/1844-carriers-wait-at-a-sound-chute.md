# 1844. Carriers wait at a sound chute

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 800411037. A chute unloads nothing after a pause of 46 s, and eleven parcels end `carrier_lost`.

## Cause
The fault was the fuzzer's. It had begun an orderly stop of that eject station, which then takes no more visits, and paused it in the same instant. `UpkeepNemesis._restart_in_order` gave a stop up if its node was paused. So the station woke up closed, and ran on like that for good. A real process exits as it wakes, since the alarm of `deferred_sigterm.py` is then due.

## Fix
A stop that has begun now waits for the end of a pause, and then goes on.

## Test
`test_an_orderly_stop_that_a_pause_interrupts_goes_on_after_it`, and the seed in `tests/fuzz/test_open_seeds.py`.

## Cost
None on a site. Only the seeds that pause a node in its orderly stop get another history.
