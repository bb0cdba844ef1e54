# 14. The last failures in ten thousand seeds

At 3dd2a1f, `skerry fuzz --seeds 10000` had four failures, and seed 439 had failed one commit earlier. Each change deals
the seeds anew, which brought one more cause to light. The checker and the fuzzer were left as they were.

| seed | what was wrong | now | test |
| --- | --- | --- | --- |
| 195 | An eject station woke from a pause and read the words of a robot that had died 7 s before. It was cleared to unload it, and crashed: `unconfirmed`, for a parcel that it could not have taken. | It asks for clearance only once the robot has echoed the visit's number. One more dock round trip. | `test_an_eject_station_that_wakes_asks_no_clearance_for_a_robot_that_died_meanwhile` |
| 2488 | An eject station died as it took a parcel, and was back for only 1.6 s. The carrier, which vouched once a second, didn't get its word onto the disk, and then lost its own. | The only witness speaks four times a second. | `test_a_witness_is_heard_by_an_eject_station_that_is_back_only_briefly` |
| 439 | The window that [33](33-excuses.md) left open: the carrier used the reject lane 3 s before its eject station was back, and the ledger's own wait had begun again with a restart. | See below. | `test_it_vouches_for_the_reject_lane_if_the_station_is_back_just_too_late` |
| 5123 | Promise 3. Repair asks the neighbour that differs most, and a deaf one differs most of all. A station that restarted among twelve deaf robots lacked a claim for 3.5 s. | Until the book changes, those asked in vain go to the back. | `test_deaf_neighbours_do_not_draw_all_the_questions_of_a_node_that_has_just_started` |
| 8057 | Promise 3. A node challenged a beat that was 10 s ahead. Another neighbour, which was not ahead, always echoed first and used up the nonce, so the two halves of a group ignored each other for over 2 s. | A nonce is good for every echo within its second. | `test_a_neighbour_that_echoes_first_does_not_hide_the_beat_of_one_that_is_ahead` |
| 7587, at b3fcc21 | Between two outages an eject station was up for 2.7 s, on a wire that lost 20%. A new life's first answer takes six messages, and none of the calls got one, so its silence was summed to "gone". | A silent station with open tasks is called ten times a second, not twice. | `test_nor_is_one_whose_brief_returns_are_on_a_lossy_wire` |

## Vouching for a reject
A robot that orders a reject and then sees an empty deck doesn't know that it worked: the chute may have come first.

1. **Wait longer still.** Any outage of the induct station outlasts it.
2. **A lease:** the eject station takes a parcel only just after the robot has answered it, so a robot that has heard
   nothing for minutes knows that it didn't. But a process can be paused between the check and the chute, and then
   the outcome would be a false `carrier_lost`.
3. **Ask the vehicle.** It knows which lift it made. Chosen: its report names what it has put into a reject lane, so the
   word is exact and survives the loss of the robot's disk (`test_it_does_not_vouch_for_a_reject_that_the_chute_forestalled`).

The word alone was not enough, and the test fails with only that: the steward decided within seconds of the eject
station's return, while the robot was still driving. It now waits for one trip before it says `unconfirmed`.

## What is still open
At 5d27824 seeds 0 to 9,999 pass (`skerry fuzz --seeds 5000`, and with `--first 5000`): 201 virtual hours and 122,760 saved tasks.
But those are the seeds that we mended. Of 10,000 to 19,999, run once, two failed:

- **14766, promise 1: since fixed.** The carrier had used the reject lane, and then stood at a retired station, whose messages the keepers
  ignored. Its word never arrived, and the parcel ended `unconfirmed`. We had thought that it must seek out a keeper, against its bidder's wish.
  But the word is the robot's, whoever passes it on: keepers now take a reject or a drop from a retired station, and nothing else, and that station
  passes back their `Filed` (`test_its_word_counts_even_if_it_is_given_at_a_retired_station`, and the test after it). Seeds 0 to 9,999 pass with this too.
- **17294, promise 3 in its frozen form: since fixed.** A restarted station had waited 23 s for a dead mirror. When that was retired, it listed its
  parcels anew in the middle of a long freeze. The checker counted 1 ms, up to the next arrival; the views took longer to agree.
  We had thought that putting the new epoch off would keep the station out of service. It needn't: it takes tasks and serves its dock, and the first
  arrival, pickup or cancellation begins the epoch, as does the thaw. The desk knows of the freeze from the claims and notices, which say who is halted; the
  dock's `Standstill` would miss a freeze with no robot at any dock. Keeping the old lots was no option, since no disk says which parcel each was.
  A station that is deaf as well hears of no freeze, and lists at once (`test_a_station_that_recovers_in_a_long_freeze_lists_its_parcels_anew_only_at_the_thaw`).

The fixes for promise 1 narrow windows; they don't all close. An eject station that is only ever back for an instant can't be told
anything, and one that is paused while cleared and then crashes leaves a doubt, however long its carrier has been dead.
The outcome is then an honest `unconfirmed`, which the checker would fail.

Our first tests for 195 and 5123 passed on the old code too. In the one a restarted robot had no ticket, so its
old words were never read; in the other a renewal of the claims did repair's work.

## Seeds from 20,000
Run in batches as the code changed. The last, 4,300 seeds from 37,000 at 7b37853, had no failure.

| seed | what was wrong | now | test |
| --- | --- | --- | --- |
| 22970 | Promises 3 and 4. A desk had raised its epoch from 1 to 2 by itself, to list a withheld parcel again. After a crash the ledger's next epoch was 2 as well, so the same lots named other parcels, and a claim on one passed for a claim on another. | A life keeps to the epochs that leave its ledger's remainder by 8. Saving each in the ledger would fail while the wire is cut. The price is 8,000 such epochs a station instead of 65,000. | `test_a_new_life_does_not_reuse_the_lots_of_an_epoch_that_the_last_one_began_by_itself` |
| 26049 | 17294 again, at the commit before its fix. | | |
| 31584 | A "needless 503" from a station whose only mirror had a failing disk. The 503 was right: the fuzzer recorded such faults only of eject stations, which didn't matter until the checker asked which keeper was in trouble. | It records them of induct stations too. They excuse a 503, but not silence. | `test_a_failing_disk_excuses_a_503_but_not_silence` |
| 34103 | Promise 3, frozen. A client raised a parcel's priority in a long freeze, and the desk listed it anew, which buries its claim for some milliseconds. | The station goes by the new rank at once, and lists it when the fleet stirs. | `test_a_new_priority_is_listed_only_once_the_fleet_stirs` |
| 36092, at a376695 | Promise 3: 5123 again. A station came into earshot of four hearing nodes and nine deaf ones, and lacked a claim for 3.7 s. What the deaf ones said kept changing its book, which wipes the count of those asked in vain, so all its 22 questions went to them. | A deaf node gives itself away: every frame says how many it hears. Those that say none are asked last. | `test_nor_do_deaf_neighbours_that_keep_changing_its_book` |
| 7816, at 5c73293 | Promise 6: 503 for 16 s from a station that was simply full. One of its parcels belonged to a client that had given up, and a task counted towards a 429 only once its client knew, or after 35 s. | It counts 5 s after its client last asked in vain. | `test_a_belt_that_is_full_of_a_task_whose_client_gave_up_is_soon_called_full` |
| 9939, at 5c73293 | Promise 1: `eject_down` after an outage of 25 s, with a patience of 28. The wire had lost every question of the 3 s before it. | The station waits 8 s more. That makes it rarer, and can't make it impossible. | `test_questions_that_were_lost_before_an_outage_do_not_shorten_the_patience` |
| 103352, at 24c62b6: the one failure in 10,000 unseen seeds | Promise 1: `carrier_lost` for a robot that stood on the dock throughout. Its eject station had restarted 8 s before, and had not heard it yet. | No token is voided in an eject station's first 15 s. | `test_a_restarted_eject_station_gets_time_to_hear_the_carrier_on_its_dock` |
| 721, at 7b37853 | Promise 1, under the tighter checker: `carrier_lost` after 17 s of a patience of 28. A silent eject station makes a parcel overdue early, and a restarted station took *overdue* to mean that the trip's time had passed. | A restarted station waits the whole time again. | `test_a_restart_does_not_count_an_early_overdue_as_a_finished_trip` |

## A test whose premise went away
`test_deaf_neighbours_do_not_draw_all_the_questions_of_a_node_that_has_just_started` needs a claim to exist, and got one because parcels were listed with
a bid. Since 2ad665b that is not done where most stations are unheard, as in its rig, and its own guard against an empty view failed. The second station now
runs from the start and is restarted. The timing, seeds and assertion are unchanged.

## Where it stands (59a6c52)
Seeds 0 to 9,999 pass. The rare paths were reached: an old disk found in 851 seeds, a late carrier meeting a voided token in 340, a handover inferred from the belt's scan in 618, an `unconfirmed` corrected in 70.
Of 10,000 unseen seeds from 200,000, one failed, and was mended later ([72](72-silent-eject-stations.md)). In 209426 an eject station crashed in the act of taking a parcel and stayed down for longer than the fuzzer's short patience, so the carrier had
gone. The task read `unconfirmed` for 8 s, until a late word made it `delivered`. Promise 1 allows that only if the carrier stopped too.

The fix for 103352 has a price, which the audit found: an eject station that restarts every 15 s or so puts off a lost parcel's outcome until it stops doing that.
