# 4293. A trusted vehicle was loaded on top of a refuted drop

The tester of lifts found it, with `trust_lifts` on a site where only some chutes count. A parcel stuck on the deck, its chute refuted the drop, and it went down the next parcel's chute.

A trusted vehicle never [asked its chute](4003-a-parcel-left-on-the-deck-went-down-the-next-chute.md). From protocol level 2 on, a chute's `Ask` says that it has a sensor, the deck's file keeps that, and the vehicle then asks like any other. The first attempt used `has_a_sensor`, and the tester's case still failed: that is false while a counter can't tell parcels apart, though the counter can refute a drop even then.

The tests are in `tests/drivers/test_what_a_count_shows.py`. At such a chute, a trusted vehicle now waits for the slide, and makes a drop at the reject lane if the chute has not seen its parcel.
