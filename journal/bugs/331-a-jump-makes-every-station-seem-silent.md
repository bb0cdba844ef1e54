# 331. A jump of the clock made every station seem long silent

## How it showed
In [a review](../92-review.md), the only robot of one fuzz seed slowed from 26 s a parcel to 53 when logical clocks started far apart, and ran out of time. That seed was not written down.
Seed 3127 at commit a69540c5 shows the same signs. With clocks far apart it took 538 s instead of 439, and its robot picked nothing up for 126 s.

## Cause
A robot goes to look at a station that it has not heard for a few minutes, and measures that in logical time. After a jump of 1,000 s, every station out of range seemed to have been silent for that long.
The robot left fresh parcels waiting, and made a tour of those stations.

## Fix
After a jump of over one period of site-wide adverts (20 s on most sites), silence counts from the jump, as it does from a start. With that rule, seed 3127 took 412 s at the old commit.

## Test
`test_a_jump_sends_no_robot_from_its_parcel_to_look_at_a_station_that_it_has_not_heard` in `tests/auction/test_leases.py`, seen to fail without the fix.

## Cost
After such a jump, a station whose radio is dead can wait a few minutes longer for its first visit.

## What was tried and failed
Nothing failed.

## Attempt to break it
A tester made the clock of a real site jump by 100,000 s. Nothing broke. A station with a dead radio was first served after 143 s, against 50 s before.
