# 2011. A figure that has not been read shows as zero

## How it showed
A console that restarted while one ledger could not be listed showed "0 on the belts", and too few deliveries, as current. For a second after any restart its counts were too low. `skerry status` dropped a station's deliveries when that station restarted, and did not say so.

## Cause
The console computed its figures from whatever its table held. It noted when a station's open tasks had been listed, but not whether its outcomes had been read to the end.

## Fix
A station counts as *unread* unless both were read to their end in the last 10 s. While one is, the rates and waits say "unknown", and counts say "at least". The server sends no trend at all then, so that no page can show one.
`skerry status` says since when it counts, and names the stations whose deliveries it lacks. The archive has whole figures.

## Tests
`test_a_parcel_is_found_in_a_ledger_that_can_not_be_listed`, `test_a_parcel_that_nobody_answers_for_is_marked_in_the_list` and `test_status_says_which_deliveries_it_has_not_counted`.

## Cost
One ledger that nobody can read hides the whole hub's belt wait and rate in the console. The stations' own metrics still have them.
