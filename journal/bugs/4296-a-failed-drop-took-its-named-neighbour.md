# 4296. A drop that failed took its named neighbour with it

The tester of lifts found it. One of two parcels fell in its drop, which ended `FAILED`. The other ended `unconfirmed` and was rejected, though each state showed it in its place with its barcode.

While a drop was in doubt, the VDA 5050 driver showed the robot no sensor at all, so [the rule for named loads](4066-a-fallen-parcel-took-its-neighbour-along.md) could not apply. It now shows the loads with unique names on the other positions. An empty position still proves nothing then.

The test is `test_nor_does_one_that_falls_in_a_drop_that_fails`. No cost is known.
