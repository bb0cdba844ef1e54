# 1844. Carriers wait at a sound chute (open)

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 800411037. A chute unloads nothing after a pause of 46 s, and eleven parcels end `carrier_lost`.

## Cause
The fault was the fuzzer's. It had begun an orderly stop of that eject station, which then takes no more visits, and paused it in the same instant. `UpkeepNemesis._restart_in_order` gave a stop up if its node was paused. So the station woke up closed, and ran on like that for good. A real process exits as it wakes, since the alarm of `deferred_sigterm.py` is then due.

## Fix
None yet.

## Test
`tests/fuzz/test_open_seeds.py` is expected to fail.

## Cost
None, as nothing has changed.
