# 11. Outcomes that stay true when the eject station forgets

"Before the station gives up, the eject station voids the token" is easy until the eject station's disk comes
back old. It may have forgotten a void, and then deliver a parcel that was declared undeliverable. Or it may have
forgotten a receipt, and void a token that it has already honoured. It can't know that it has forgotten.

## Options
1. **Voids on the eject station's disk, fetched again after a start.** Unloading then needs nobody else. But
   after *any* restart its "I never took it" is worthless, so every give-up across a restart is `unconfirmed`,
   even with the disk kept. The promise doesn't allow that.
2. **Ask the induct station before each unloading.** Exact, but its parcels stand still whenever it is down, and
   for five minutes if it has to be retired.
3. **Ask any keeper, and have the request settle in the row.** Chosen. The row then lists exactly the lives of the
   eject station that could have taken the parcel. It costs two round trips before each unloading (asked 50 ms
   before the dock comes free, so a queue has no gaps), and unloading stops while two of three keepers are out.

One window can't be closed: a chute and a disk can't act in one step. If the eject station dies between the two,
the carrier waits for it and vouches for the drop, there or at a later dock. Only if that is lost too is the outcome `unconfirmed`.

## Timeouts
A carrier is silent from pickup to arrival, so a crash in its first metre looks like an honest trip. Two wishes
conflict: decide within 300 s, and outlast a freeze of 112 s. Hallbrook's longest trip is 303 m, 202 s, so both
can't hold. We let the honest trip win: the void comes 120 s after the trip should have ended and no sooner than
270 s. For 3% of Hallbrook's pairs of stations that is more than five minutes after the pickup, 336 s at worst.

A robot that is sent to a dead eject station is lost to the fleet for 270 s. So after 60 s of silence its parcels
stay on the belt, and after 270 s they are diverted.

`skerry sim scenarios/chaos.toml --strategy central`, seed 1: 980 of 986 saved parcels delivered. The other six
are `carrier_lost`: the three carriers that crashed for good, and the three paused for 420 s, each of which met a
voided token. In merge.toml, likewise, all 785 were delivered.

## Bugs that were found, each with a test
| found by | what was wrong | test |
| --- | --- | --- |
| fuzzer | A station that woke from a pause read `picked_up` after its mirrors had said `delivered`. We had thought of the station as never lagging. Now any keeper asks another before it calls a task open. | `test_a_station_that_wakes_does_not_go_back_on_what_its_mirrors_said` |
| fuzzer | A carrier was cleared and then stopped; the eject station restarted later with its disk kept; the outcome was `unconfirmed` though the evidence had been there. The book now notes unused clearances. | `test_a_clearance_that_was_left_unused_casts_no_doubt` |
| fuzzer | Likewise when the eject station crashed with the carrier waiting, though its next life saw the parcel still aboard. The robot now says so, once its vehicle has had 0.8 s to report an unloading, and the book notes it. | `test_a_carrier_seen_with_its_parcel_accounts_for_the_eject_stations_earlier_lives` |
| fuzzer | A robot held its word on a drop in memory only. The first fix wrote it only while the robot stood idle at a station, which the test showed was too late. | `test_the_carrier_vouches_for_an_unloading_that_the_eject_station_forgot` |
| fuzzer | The eject station died between taking and writing; the carrier drove on and was lost before anybody had heard it. It now waits until the eject station has written its word down. | `test_the_only_witness_of_a_delivery_stays_until_the_eject_station_has_its_word` |
| fuzzer | With 20% loss on the wire and short timeouts, a living eject station was taken for gone. We first added more calls to the last rounds; the next line replaced that. | `test_a_lossy_wire_is_not_taken_for_a_dead_eject_station` |
| fuzzer | An eject station that was up for a second or two between questions counted as silent throughout. One that has open tasks and is silent is now called twice a second (ten times since [14](14-last-failures.md)). | `test_an_eject_station_that_keeps_returning_briefly_is_not_gone` |
| fuzzer | Withholding a parcel, or releasing it, changed views in a long freeze, against promise 3. It now waits for a robot or a parcel to arrive; a release waits 120 s at most. | `test_parcels_wait_on_the_belt_for_a_silent_eject_station_and_go_when_it_is_back` |
| fuzzer | The heir of a retired station, itself the last station alive, took itself for cut off and never gave up on a dead eject station. Its clients now count as a sign that the wire works. | `test_an_heir_that_is_the_last_station_left_still_gives_outcomes` |
| audit | An emergency stop of 330 s, with no node down, made every parcel in transit `carrier_lost`: true, but wasteful. Robots at a dock now say that they are halted, and the stop is added to each trip. (Our first try heard only robots that were ready to load, and that busy floor had none.) With no robot on any dock it still goes unnoticed. | `test_an_emergency_stop_of_the_fleet_is_not_held_against_a_carrier` |
| writing the model | A roll call didn't name the retired, so a row could settle with a retired station behind its heir's back. | `RETIRE` in `ledger.pml` |
| reading | An eject station's old receipt could finish a new task with the same barcode. A receipt now needs a clearance in the row. | `test_a_barcode_used_again_after_pruning_is_not_handed_over_unless_the_belt_has_it` |

## Found by reading, after the fuzzer had passed
A parcel for a dead eject station is taken off offer within 120 s even if no robot is at the dock. In a freeze of 200 s that changed the
views of a fleet that had long stood still, against promise 3; the fuzzer's freezes are too short to show it. The 120 s now start anew while
the fleet is halted (`test_withholding_a_parcel_waits_for_the_end_of_a_long_freeze`).
