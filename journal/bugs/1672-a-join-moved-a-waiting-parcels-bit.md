# 1672. A join moved the bit that a waiting parcel required

## How it showed
The tester of the plan's fixes joined an eject station's rival, which had given bit 0 to another capability. Parcels that were waiting then stayed on their belts, with their robot idle.
The fix of [1670](1670-a-stray-rival-outweighed-the-site.md) ended that case. Its fixer then saw the same on real processes with five induct stations on each rival.

## Cause
A listed parcel's mask must mean the same to its station and to the robots. A station computes it once, and a join can keep only one rival's bits.

## Fix
A join keeps the bits of most induct stations. Any other restarts within its process if a name changes its bit, and so lists its parcels anew.

## Test
`test_an_induct_station_restarts_if_a_join_moves_the_bit_of_a_capability`.

## Cost
Those stations restart once. While another induct station is silent, the join needs `--accept stop:NAME` for that.
