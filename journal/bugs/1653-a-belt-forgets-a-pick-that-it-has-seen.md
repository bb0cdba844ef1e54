# 1653. A belt forgets a pick that it has seen (open)

## How it showed
The fuzzer found it, in seed 800734023. A robot with no load sensor crashed as its pick ended, its station 6 s later, and then the belt's controller. The parcel reached its chute, and ended `unconfirmed`. Seeds 800418133 and 800000129 show the same.
In seed 860770145 the robot runs on. The station crashes in the pick, and is back 4 s later, but its ledger can't commit for 36 s more. By then the controller has fallen silent, and it stays so for longer than the 10 s for which a reading is awaited once the carrier is at its chute.

## Cause
A belt waits 13 s for a silent vehicle before it ends a loading. Until then, what its sensor has seen is only in memory.
A restarted station reads the sensor at once, but follows the loading only once it is in office, and that reading has lapsed by then.

## Fix
None yet. The second design below has not been tried again since [1820](1820-an-unfinished-pick-counts-as-made.md) was fixed.

## Test
`test_a_pick_that_the_belt_has_seen_outlasts_a_power_cut_while_its_robot_is_down` is expected to fail. Seed 800000129 has had another history since the timing changed, and passes. So did 860770145 for a while. It is marked again, since its station is now down from 0.1 s into the pick until after its controller has restarted.

## Cost
None, as nothing has changed.

## What was tried and failed
**The belt's file noted the passing at once,** if it came after the `Go` and there was no rival. That passed the test above and the other tests of transfers, and was undone.
A belt also sees a parcel pass when a person takes it. The robot then went on with its pick after the power cut, and lifted nothing.

**The belt then also told that robot that the parcel had left.** The vehicle no longer lifted, but its robot took the unfinished pick for a finished one, which is bug 1820.

These are the outcomes on virtual time, with no load sensor. They were the same whether the robot was down for 8 s or 25 s.

| before the power cut | today | with either design |
| --- | --- | --- |
| the vehicle picked the parcel | `unconfirmed` | `delivered` |
| a person took it | `unconfirmed` | `delivered`, which is false |

`test_a_parcel_that_was_taken_by_hand_before_a_power_cut_is_not_delivered` now holds the second row.

## Why it stays
The marked test and the one in which a person takes the parcel show the station the same: a passing, a robot that restarts, and a vehicle that can't say whether it finished. Only a load sensor or the chute's tells them apart, and each of [the three profiles](../../docs/transfers.md) has one. A vehicle that lists its finished picks might be helped, which has not been tried.
