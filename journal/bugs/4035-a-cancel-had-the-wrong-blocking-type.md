# 4035. Neither a pause nor the last will stopped a vehicle that takes a cancel only as HARD

The tester of connectors found it. The vehicle's factsheet listed `cancelOrder` as HARD, and it drove on for 7.5 m after its robot was killed.

Every instant action was sent as NONE. `Writer.blocking_of` now takes the mildest type that the factsheet lists. If it lists none, as no factsheet of 2.0 can, a cancel is HARD. In version 3 every instant action stays NONE, since its text and its schema allow nothing else. The last will is written again when a factsheet changes that type.

Reading the standard showed two more ways to lose a safety message. The schemas of 2.0.0 spell `allowedDeviationXy`, and require `actionName` in an instant action, while its text has `allowedDeviationXY` and `actionType`. Those schemas allow further keys, so a vehicle of 2.0 now gets both spellings.

The tests are the first three in `tests/vehicles/test_keeping_to_the_factsheet.py`. The cost is one more connection to the broker at the start, for a vehicle that lists another type.
