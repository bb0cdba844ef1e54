# 4204. A restart forgot that a carrier had been paused

The tester of the core found it. A paused carrier was out of range at the resume. Its station restarted, or had been cut off during the pause, and gave the parcel up after five minutes in place of thirty.

The longer wait began only when a sequencer saw a pause in force. It now also begins when a sequencer finds that a pause has ended which it has not seen (`missed_pauses.py`). That covers heirs too, and stores nothing new. A mark in the row would have missed the station that was cut off.

A pause has no time. So on a site that has ever been paused, a dead carrier that a new sequencer inherits is waited for for 30 minutes.

The test is `test_a_station_that_has_forgotten_or_missed_a_pause_waits_for_a_carrier_that_is_still_paused`.
