# 1846. A parcel that never came ends unconfirmed (open)

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 800411017, 800415069, 800417149 and 800411093. A parcel that never came onto its belt ends `unconfirmed`, and not `no_robot`.

## Cause
These belts tell that a parcel is not waiting, but not whether it has passed. That sight is `GONE`. `Loadings._sight_before_any_lift` takes it for an absence only if no vehicle can have had the parcel, and in each seed the station can't rule that out.

| seeds | why the parcel may have left |
| --- | --- |
| 800411017, 800415069 | The station has no mirror, so its ledger may have forgotten a pickup. |
| 800417149 | Another robot died in a pick at this belt, and never came back. Its vehicle may have lifted this parcel. |
| 800411093 | The station lost its disk after it had committed a carrier, so it can't tell whether it had ordered the lift. |

The checker excuses only a station with no mirror that has restarted since the submission.

## Fix
None. In the last two rows the station seems to give the only safe answer, and it is the checker that lacks the rule.

## Test
`test_a_parcel_that_never_comes_to_a_station_with_no_mirror_ends_no_robot` is expected to fail. It shows the first row, and the other two rows have no test. Later changes gave 800411017 and 800417149 other histories, in which they pass.

## Cost
None, as nothing has changed.

## What was tried and failed
**Trusting a row of the present epoch** would mend the first row. It was dropped on paper. A station on a restored disk saves the repeat of a forgotten task in its new epoch, though that parcel may have been carried. `no_robot` would then be false, and final.

## Why it stays
A belt that only sees parcels wait says the same of a parcel that never came and of one that a vehicle has taken. In each row of the table the station has no record that rules the second out, so `no_robot` could be false.
