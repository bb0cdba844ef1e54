# 373. A small site stayed at 503 with every node running (partly fixed)

## How it showed
A tester found it on real processes, after the fix of [bug 71](71-a-whole-site-restored-to-before-it-grew.md). On one or two hosts, every request got 503 until `confirm-plan`:

- after a second chute was added to a stopped site, or by a plan that also restarted the induct station;
- after a power cut that left one eject station of two with an empty or corrupt disk;
- after a power cut that emptied the only eject station, on a grown site whose stations were all back on the newest plan.

## Cause
An eject station on a new disk counted only once an induct station had recovered its ledger and vouched for it. A recovery needed more than half of all eject stations to count.

## Fix
The quorums are counted anew. A ledger leaves a small site only once *more* than half of each earlier plan's eject stations have the plan. So half of any one plan's are enough to include one that knows of a growth.
A start needs that many witnesses, and as before an answer from more than half of all. One new disk of two, and any number of added stations, now hold up nothing.

A station that starts on the word of half vouches for the rest, and then believes its plan's tokens. So on a small site a revocation, too, is done only once more than half have it.

Two lesser faults could also leave the mark of a new disk in place. A vouch that the disk refused was written only with the next receipt, and is now tried twice a second.
And a mark that had not yet reached a failing disk overrode its own deletion.

The checker had excused the whole wait, and did so for any old eject disk too. It now counts as the stations do. An old disk is excused only if its station logs that it has the mark.

## What stays open
The third case, and any other in which too few eject stations are left that were witnesses before. No rule can end that wait safely. Take a site that has grown from one host to two, and two histories.

1. It saves a task. After a power cut the first station is restored to before the growth, and the eject station is empty.
2. It grows again, to six hosts, and saves a task. Then the same happens, but the second station is restored to before that second growth, and the four later ones are off.

The three nodes that run have the same plan files and, but for the task, the same disks. They agree on the second plan, and the eject station gets it from an induct station.
If they serve in the first history, they answer 404 in the second, where only two of a ledger's six disks were lost. So neither two induct stations that agree, nor a plan that has just been fetched, is evidence.

## Test
In `tests/site_plan/test_grown_sites.py`, the two tests `test_a_small_site_serves_after_...` without a mark, the one of the refused vouch, and the case of two eject stations in `test_a_ledger_stays_until_...` fail without the fix.
The two histories are `back_on_the_second_plan`, and the first is expected to fail. There is one new test each in `test_labelled_disk.py`, `tests/admin/test_commands.py` and `tests/checker/test_undeliverable.py`.

`test_one_eject_station_of_two_that_has_the_old_plan_too_is_no_proof` let one eject station of two miss the growth, which now keeps the ledger from moving. That station is restored instead.

## Cost
With an even number of eject stations, growth from a small site needs one more of them: both of two. Until then the ledger works where it is. The same goes for a revocation's exit status.

Bug 71 is wider by one mix. If the first induct stations are restored, and so is half of some plan's eject stations, then emptied ones can make up the majority. One restored and one emptied of two looks just like the second case above.
A growth that an earlier release made needed only half. If the other half has never been given a newer plan, emptying the first half hides it.
