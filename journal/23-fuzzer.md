# 23. The fuzzer, and what it found

A seed draws a floor of up to 32 x 12 cells with 1 to 5 induct stations and 1 to 12 robots, a radio, a load and up
to seven faults. On top come power cuts at ports, failing disks, lossy and replaying dock and wire links, late
vehicle reports, cancels, priorities, drains, and an operator who retires a station that then comes back.

## Choices
- **Short patience, not long runs.** Giving up on a carrier takes 270 s at a site. The fuzzer sets that to 28 s
  through the nodes' own rules, so an average case lasts 65 virtual seconds and 0.6 s of CPU.
- **Traps, not a chance at every call.** A node sends hundreds of frames for each handover, so an even chance of a
  power cut at each effect would nearly always hit the radio. A trap draws the port first, and springs within its
  next six effects, just before one or just after.
- **A few kinds of fault a case,** so that they meet each other and themselves.
- **The failure bound is kept while the case runs.** A second lost disk is turned into a kept one until all
  stations say that they have caught up. Nothing beyond the bound is fuzzed, and no link loses more than 30%.

## Bugs
Seeds are those of the day: a change to the fuzzer or to a node gives a seed another meaning. So each regression
test is a story or a scenario, not a seed.

| seeds | what was wrong | regression test |
| --- | --- | --- |
| 17, 109 and 10 more of the first 600 | While a crashed robot blocked a dock, the station named a robot for a parcel and told nobody, for up to 10 s. (We read the history of two; all went with the fixes in this row and the next.) | `test_an_award_that_drags_on_is_told_to_all` |
| 497 | A parcel whose priority changed was listed in a second place, so views held it twice. | `test_a_parcel_that_is_offered_again_is_never_in_a_view_twice` |
| 54, 576 | A station woke from a pause and read a task as `picked_up`, after its mirrors had told the client `delivered`. | `test_a_station_that_wakes_does_not_go_back_on_what_its_mirrors_said` |
| 533 | `unconfirmed`, though the eject station had only restarted with its disk. It had been cleared to unload a robot that then paused. | `test_a_clearance_that_was_left_unused_casts_no_doubt` |
| 1341, 2471, 5409 | A living eject station looked dead: on a wire that lost 20% of its messages, or when it was up only between two questions. | `test_a_lossy_wire_is_not_taken_for_a_dead_eject_station` |
| 427, 624 | In a long freeze, parcels went off and on offer as their eject station went and came. | the third test in `tests/fuzz/test_found_bugs.py` covers going off |
| 208 | The last station left never gave up on a dead eject station for the ledger that it had inherited. Its only sign that the wire works is a client's request, and that counted only for its own ledger, and only within half a second. | `tests/fuzz/test_found_bugs.py` |
| 702, 4180 | In a long freeze, a robot got rid of its parcel and began to bid. | the same |
| 3580, 4991, 6647 | In a long freeze, a parcel that was being given up left the views some milliseconds before it left the belt. | the same |
| 6167 | Repair never ended. Robots held a parcel from a station's old epoch, and the one bucket that could have told them of the new epoch had, by a chance of 1 in 256, an equal digest. They sent their old entry again and again, and nobody answered, since nobody else held that place. | the same |
| 2998 | A station was retired while cut from the wire, came back while its only mirror was down, and read a task as `picked_up` that had been `delivered`. It now answers 503 for an open task unless a mirror answers. | the same |

Seed 695 was no bug: an eject station died between taking a parcel and writing that down, and its carrier lost its
disk. No design can know then, and the checker now allows `unconfirmed` there (journal 31).

## The fuzzer's own faults
- **Old disks were all empty.** FORMAT.md's old disk is 60 s old, and no fault in a case is that late. The table
  of paths showed it, by the absence of `disk_found_old`, but it took another reader to see an absence. The age
  is now drawn.
- **Seeds 2737 and 5865 were false alarms.** The run ended in the instant that the last fault did; a task whose client had
  been told 503 then turned out to be saved, and was on a deck at the end. A case now has to stay drained for 5 s,
  so such tasks are followed to their outcome.

## Planted bugs
`tests/fuzz/test_planted_bugs.py` plants each in the real code. Of seeds 0 to 99, this many caught it by the clause
that it should break (before old disks were given an age):

| bug | clause | seeds |
| --- | --- | --- |
| acknowledging before the write is durable | lost | 5 |
| a second token after a restart | twice | 23 |
| comparing wall clocks | steady, merged | 68 |
| a lease that never ends | stale | 4 |
| answering from an old disk | lost, not final | 8 |
| a silent drop on a full queue | silent | 19 |

The lease is the thinnest: it needs a robot that dies with a claim which nobody outbids for 12 s.

## Where it stood
At 68677ed, `skerry fuzz --seeds 1000` passes: 20 virtual hours, 0.63 s of CPU a seed, 12,466 saved tasks judged.
Those seeds had been run before, while bugs were being fixed. Seeds 2,500 to 5,499, at ced780a, had four failures:
2998 (above) and three that were still open. In 4311 and 4617 the outcome was `unconfirmed` after an eject station
had crashed with its disk kept. In 4185 the checker saw no reason for `carrier_lost`, where a ledger's two keepers
had been down in turn for 41 s.
