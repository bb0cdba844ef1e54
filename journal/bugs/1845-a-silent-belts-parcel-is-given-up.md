# 1845. A silent belt's parcel is given up

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 800414021. The controller is silent from 5 s to 70 s, the parcel comes at 8 s, and the station ends it `no_robot` at 45 s.

## Cause
While a belt's driver fails, a scan gives its last reading. That lacked the parcel, and `HandoverControl.count_waiting` counted the whole silence as time in which the parcel was missing. Bug 1144 was the same mistake at the head of a first-in, first-out belt.

## Fix
Time in which the belt reports a fault no longer counts towards a parcel's absence, just as at a belt's head.

## Test
`test_a_parcel_that_comes_while_its_controller_is_silent_is_carried`, and the seed in `tests/fuzz/test_open_seeds.py`.

## Cost
If the parcel never comes and the fault never ends, its task ends after `no_robot_s` and `standstill_max_s`, 90 minutes, and no longer after `give_up_s`. A dock link that is named as too slow counts as such a fault.
