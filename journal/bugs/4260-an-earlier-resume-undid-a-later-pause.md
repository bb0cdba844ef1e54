# 4260. An earlier resume undid a later pause

## How it showed
It was found by the tester of defaults and records. The wire was split three and three. One half paused and resumed the fleet, and the other then paused it, with 200. After the heal the fleet drove.

## Cause
The fix of 4039 let either half give either order, and both halves skipped the same number of rounds.

## Fix
Of two equal halves, only the one with the first station may resume. It shares a station with every other group that may, so it skips nothing. The other half's pauses skip 1,024 rounds.

## Test
`test_a_pause_outranks_the_resumes_that_only_silent_stations_know_of`, in both directions.

## Cost
If exactly half of the stations are down and the first is among them, the fleet can be paused and not resumed.
