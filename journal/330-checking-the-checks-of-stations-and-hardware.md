# 330. Checking that the checks are as strict as before, after zones, drivers and graphs came

A reader who had written none of it went through the lines removed or changed since 9d1eaa76, in the tests, the checker, the fuzzer, the baselines, the scenarios and the benchmarks.
Where reading left a doubt, a mend was taken out again, or an old commit was run.

## Weaker, and now tightened

| what had happened | what holds now |
| --- | --- |
| The soak allowed an induct station 5.2 MB of disk in place of 1.2, for the longer log. Only a site's stations have that log, and the soak measures the test bed's. | The bound is 1.2 MB again, and a test holds it there. |
| Two planted bugs, which trust an old disk, raised a `TypeError` and so tested nothing. | Both apply, and are caught. |
| The new test of a restart on slow disks had come to count only messages with rows. | It bounds all messages again, and passes. |
| Bug 840's mark went because its seed passed. With shifted histories it fails again: the mute robot now leaves its old claim after two minutes, but for the wrong dock. | That is bug 970, which is open. The seed is unchanged. |

## Rightly changed, or as strict

| change | why it stands |
| --- | --- |
| The checker lets a confirmation of a plan count only until the next start. | That is a wider excuse, but it is the runbook's rule. A confirmation after the start still ends the excuse. |
| On a graph, cells that touch a dead robot count as dead. | The world lets nobody enter them, and a grid has none. Entering one is a new violation. The checker takes the list from the product. |
| Replicas beyond two in another zone count as present. | It only takes excuses away. |
| Promise 8, and the distance to a charger. | Only the source of coordinates changed. No limit did. |
| `central`, CBBA and the scenarios. | The baselines gained two empty methods, and no existing scenario or map changed. On a grid, the rules of motion read as before. `central` passes on no news of full chutes, which the auction's robots now do, so a comparison with full chutes credits that to the auction. |
| The emulator sheds frames when it stays behind. | Each counts as 60 s late in the report, and no promise is excused by lag. |
| A memory sample waits for calm, and large fleets take fewer. | With 640 nodes it waits 12 s at most, and is then taken anyway. It is less likely to see a table at its fullest. |
| A VDA 5050 order has 8 m, a refused one is repeated later, and a restarted robot cancels first. | Those follow the new driver. Stuck routes and faults now have to be noticed sooner. The peers' trip of 16 m has more shelving to hit, and always needs an order update. |
| A dead station's outcomes no longer raise `Unknown`. | Its mirrors stream them. `test_dead_station.py` still asserts that `Unknown`. |
| The test of a repeated call has 16 silent stations in place of 9. | It still needs a first call that runs out of time and a second that succeeds. |
| An award has to be known within 0.5 s in place of 0.2, and a connected fleet carries no counts. | The product now waits 0.4 s in place of 0.05, and stations advise robots. The margin is smaller than it was. |
| The tests of floods were replaced. | A tally now tells a flood from a trailer. The new tests bound the hold, the rate and the table, and the limit for coming to rest is unchanged. |
| The redirect that meets a chute's news was timed anew. | It now asserts that the two meet. |
| The marks of bugs 640 to 642, 765, 801, 803, 841 and 842 went. | Each became a plain assertion. Bug 842's seed still failed after the first of its two mends, so it did test both. |
| The console's and the commands' stand-ins. | They only follow new names. |
| The same test of slow disks allows 32 commits in place of 15, and has no case of 0.8 s. | It is looser than its first draft, which the product fails with one 503 in 23. But restarts are no slower than before (journal 260), and 32 follows from the protocol. At 0.8 s, 46 of 48 saves time out with no restart at all. |
| The audit's R3 allows induct stations and mirrors 5.2 MB. | Those are a site's, which do have the longer log. It is loose only on one or two hosts. |
| The audit's C9 takes an evacuation for a cancel. | Only one that lists the task, or got no answer while the task was open at that station. The parcel must still never be picked up. |
| B8 and C22 skip the items of a batch. | They judge headers, which an item lacks. Single requests are judged as before. |
| The vehicles' tests count lifts from the first pick. | A vehicle with an unproven sensor now visits a reject lane first. The peers' test asserts that visit exactly, and bug 930's test has eight cases in place of one. |

Two older changes had not been checked. With `silent_s` in place of `proven_s` (bug 820), the test of a silence behind a split fails, as it should.
The marker `alone` changes no limit, and `make test-full` runs its tests.

## One excuse that this reader added

Once histories had shifted, seed 114 of the backups' fixed sample failed: a station waited 17 s for witnesses "with no cause". The site had two induct stations.
The first restarted while the second was down, and then an eject station lost its disk. The second waited for that one to be vouched for. Only the first could vouch, once it had recovered, for which it needed the second.
That is the documented limit of small sites, which an operator's confirmation ends. The checker had taken the waiting station for a usable replica, and now doesn't.
Its test also shows that the wait is still needless if the others had recovered in time, or the disk was kept. The seed stays in the sample.

The product could instead let a station vouch as soon as it has heard most eject stations. That would end this wait, but a vouch also makes a witness for API tokens, so it needs its own proof.

## Other failures, and their causes

- **Random floors.** Passages that lie close together had begun to share places to wait, and one mouth was given its own exit as such a place. That is mended. The rule that no two stands share a cell now lets mouths share their first place, as the manual says, and nothing else.
- **A lone station's corrupt file.** The test killed the station before its belt's file had a diversion. So the parcel was still on the belt, and with the only ledger destroyed it read `waiting`. The test now waits for that write, and asserts the same.
- **A retirement got 409.** It was asked in the instant of the crash, and a last datagram arrived after it. That answer is safe. A change of the heartbeats moved it, and the test is unchanged.
- **A solid carrier ran flat while it waited for a chute.** It set off with 50 s of charge, and two others had the only charger first. One that only waits now sets off at 1.25 allowances in place of 0.75. Of ten seeds, one failed before and none after, which is thin evidence.
- **A crowd at a full chute took over 60 s to leave,** in five seeds of ten, so its test had passed by luck. The chute sends on one robot in 6 s. Letting a waiting carrier ask elsewhere again left three failures, one of them in the set-up, and was dropped. That is bug 971, which is open.
- **A retired station's task ended 270 s late,** when three stations were retired at once. The sequencer's tests of its ledger can lie 1.5 s apart. One fell into a change of generation, the next came after 2.5 s, and all patience began anew. A test that can't begin is now repeated after 0.25 s.

The fuzzer still catches every planted bug. The rarest, a waiting carrier that counts as lost, took 60 seeds.
