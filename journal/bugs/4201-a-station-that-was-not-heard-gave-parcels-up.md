# 4201. A station that could hear but not send ended its parcels `eject_down`

The tester of the core found it, by cutting one station's link to the wire one way.

Time counts against a parcel only while its ledger can commit, and the sequencer tests that by having its header committed anew. Any message with an equal header counted as an answer, also a mirror's own request. The mirrors repeated one row to the station for ever, so every test passed, and the sound chute seemed silent.

Only a reply now counts towards such a test. That costs no message on a sound wire. Guards on each way of ending a task would have hidden the wrong measurement, and were left out.

The test is `test_a_station_that_hears_but_is_not_heard_gives_no_parcel_up`.
