# 4064. A retired belt's parcel ended `unconfirmed`, though it had never left

The tester of the core found it, by killing a belt's station and a chute together, and retiring the station.

Only the chute's answer led to `induct_retired`. But an intact row with no carrier and no permit shows that the parcel is on its belt. The heir now voids such a task and ends it, without asking the chute.

The test is `test_a_retired_belts_parcel_needs_no_word_from_its_chute`.
