# 4062. A long stop in a drop voided the chute's count

The tester of connectors found it. An emergency stop held a drop for 85 s. The chute then counted the parcel, and the task ended `unconfirmed`.

A counter credits a parcel only for about a minute after `open`. The station now repeats `open` every 40 s while the vehicle says that it is lifting. [4220](4220-a-stray-count-delivered-a-parcel-aboard.md) keeps the longer wait from crediting a stray.

The test is `test_a_count_shows_a_drop_that_has_long_stood_still`. A chute's driver has to allow a repeated `open`.
