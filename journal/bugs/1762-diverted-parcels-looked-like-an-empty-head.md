# 1762. A line of diverted parcels looked like an empty head

## How it showed
The fuzzer found it, in seed 860733074. On a first-in, first-out belt whose parcels take 20 s to roll up, one ended `no_robot` while it stood behind two that had been diverted.
Fuzz seed 800868077 showed it too. That fails at commit 0f7eed89, and passes there with this fix alone.

## Cause
A parcel is given up only on evidence, as in [1144](1144-gaps-at-the-head-add-up.md). The scan of the head took diverted parcels off without telling of them. So the station saw a head that stayed empty, and concluded that the parcel behind had never come.

## Fix
A scan that takes parcels off and then finds a gap gives the last of them. The time with an empty head then begins anew, as it does after a stray.

## Test
`test_nor_do_the_gaps_between_cancelled_parcels` in `tests/induct/test_fifo_belt.py`.

## Cost
A task whose parcel never comes stays open while diverted parcels keep coming, within the limits of `no_robot_s`.

## What was tried and failed
Nothing failed.
