# 224. Checking that the checks are as strict as before, after chutes came

Chutes, bids ahead and write-behind disks changed many tests, and gave the checker new excuses. A reader who had written none of it went through the lines removed since 6b640fb8.
Where reading left a doubt, the old test was run on the new product, or a bad history was planted.

## Weaker, and now tightened

The checker accepted each of the first five histories. They are now in `tests/checker/test_right_chute.py`.

| what passed | what is needed now |
| --- | --- |
| The head of a first-in, first-out belt ended `eject_down` after 16 s of silence, and 8 s would have done. The manual says a minute. | The named chute was away for `withhold_s`. |
| `eject_down` for a chute that was only full, and `chute_full` for a dead one that had once been full for a second. | The reason fits the chute's state at the decision. |
| A low battery excused a rejection if the chute had been closed for 2 s, minutes before. | It was closed in the last 60 s. |
| The outage of any chute that the carrier stood at excused `carrier_lost`. | That chute was once on the parcel's list. |
| One change of plan switched off the delays of promise 8 for the whole run. | They are judged until that change. |
| Bug 585's test offered the auction one parcel, so it couldn't fail on their order. | A run with the real auction keeps the order, and the same run on an ordinary belt does not. |
| Bug 700's mark was not strict, though it runs on virtual time. The passing test had 6 robots at a dead end. With 8, four seeds of five wait over 285 s, up to 412 s. | Both have strict marks. |
| Two tests of listing were deleted though they pass, and so was bug 661's seed. | They are back. |

**Bug 820** lay behind the first row. A head was given up once its chute was withheld, and another station's report is enough for that. With that station's path to the chute cut,
a restart of the chute in 35 s ended the parcel `eject_down`. Now only the station's own count of the silence ends it.

Then 281 sorting seeds ran, picked for first-in, first-out belts, of which 21 reached `eject_down`. The tightened rules raised no alarm. Seed 500000015 failed a rule that was not changed:
after a restart, two induct stations answered 503 for 12 s, until a split from four of six eject stations healed. That looks like bug 664's wait for witnesses, and was not traced.

## Rightly changed, or as strict

- **`central` is no slower.** These are p99 belt waits in seconds for seeds 1 to 3, with 36 robots on small-chargers.map for 600 s. Standing by needs requirements, which the old version lacks.

  | | 6b640fb8 | now |
  | --- | --- | --- |
  | low batteries | 7.3, 2.0, 11.9 | 7.7, 0.4, 10.4 |
  | short batteries | 1.8, 0.0, 8.4 | 1.8, 0.0, 5.4 |
  | solid | 32.7, 21.3, 34.9 | 31.4, 14.5, 27.7 |

- **Excuses that follow from the promises:** only capable robots count; 422 for requirements; a carrier with no usable chute may wait; `unconfirmed` at a chute that is out of service, or after a revocation in a transfer.
  "Wrong chute" is judged wherever "wrong eject" was. A carried parcel may now be redirected. A confirmed plan is documented to hold only until the next start. The sorting seeds are new, and have as much time for a parcel.
- **Set-ups that had to change to reach the same verdict:** the storms, the charging margins, the robot that starts at 2%, and `forgets_diversions`, which takes a safety net away so that a planted bug still shows.
  A belt's file is written behind, so a full disk logs `disk_not_written`. The slow replica's test now asserts what it expected to fail. Bug 611's tries more delays. `keeps_to_the_lanes` allows the three cells that the layout does.
- **Deleted with what they tested:** the C model of shared air, and the silence towards a neighbour with a newer key.
- **The emulator** holds quiet frames longer, but still releases them before their node's next step.
- **The audit's D3** allows the documented `stalled`, and B9 still demands an answer. A button is read four times a second.

## Still weaker

- A first-in, first-out head ends after 60 to 75 s of silence, where any other parcel has 278 s.
- The old radio key lasts a minute after a robot is removed or a plain `keys rotate`. The changelog and the threat model say so.
- A flood that is saved one task at a time is now listed meanwhile. Its old test fails, and stays deleted, since holding back counts as allocation time.
- An outside client's chutes are known only from its task's outcome, which is a station's word.
- A carried parcel may end `unconfirmed` once its named chute is gone, though another is open. A history doesn't show which chute has a permit.
- In `skerry run`, robots have a lower priority than stations, so overloaded runs can't be compared with earlier ones. One list answers four or more reads of open tasks, so a false 404 there could go unseen.
- The test of a hall on two cores became a mark of bug 730 that is not strict, so it can't fail on promise 6.

## Later changes

These were judged by reading alone, again by somebody who had written none of them.

- **Rightly changed:** the audit's C7, C10, C17, C33, D3 and P10, and `lone-station-restored-to-a-hold`. No story now sees `skerry redirect` exit with 1.
- **As strict:** the key stories with `--now`, and the tests of bugs 661 and 762. The sample of slow transfers gained a seed to reach a rare path, and lost none.
- **Right, but wider than the promise:** C14 also excuses a robot whose loading was already confirmed when it was revoked. C15 allows the early `eject_down` for any parcel on a first-in, first-out belt, and not only its head.
- **No fault was found** in the shared read of drains, or in the mend of bug 802.
- **The mend of bug 820** uses `silent_s`, which includes time in which the ledger couldn't commit. So a head may end `eject_down` though its chute ran behind a split for most of that minute. `proven_s` would leave that time out.

We then narrowed C14 and C15 as proposed. The gap in bug 820's fix was real: after a split of 70 s, a chute's restart in 35 s ended a head `eject_down`. Only proven silence counts now, as for any other parcel.
