# 373. A small site stayed at 503 with every node running (partly fixed)

## How it showed
A tester found it on real processes, after the fix of [bug 71](71-a-whole-site-restored-to-before-it-grew.md). On one or two hosts, every request got 503 until `confirm-plan`:

- after a second chute was added to a stopped site, or by a plan that also restarted the induct station;
- after a power cut that left one eject station of two with an empty or corrupt disk;
- after a power cut that emptied the only eject station, on a grown site whose stations were all back on the newest plan.

## Cause
An eject station on a new disk counted only once an induct station had recovered its ledger and vouched for it. A recovery needed more than half of all eject stations to count.

## Fix
A ledger leaves a small site only once half of each earlier plan's eject stations have the plan. So most of any one plan's are enough to include one that knows of a growth.
A start needs that many witnesses, and as before an answer from more than half of all. Any number of added stations now hold up nothing.

A station that starts on their word vouches for the rest, and then believes its plan's tokens. So a revocation, too, is not done while most of an earlier plan's lack it.

Two lesser faults could also leave the mark of a new disk in place. A vouch that the disk refused was written only with the next receipt, and is now tried twice a second.
And a mark that had not yet reached a failing disk overrode its own deletion.

The checker had excused the whole wait, and did so for any old eject disk too. It now counts as the stations do. An old disk is excused only if its station logs that it has the mark.

## What stays open
The second and third cases, and any other in which too few eject stations are left that were witnesses before. No rule can end that wait safely. Take a site that has grown from one host to two, and two histories.

1. It saves a task. After a power cut the first station is restored to before the growth, and the eject station is empty.
2. It grows again, to six hosts, and saves a task. Then the same happens, but the second station is restored to before that second growth, and the four later ones are off.

The three nodes that run have the same plan files and, but for the task, the same disks. They agree on the second plan, and the eject station gets it from an induct station.
If they serve in the first history, they answer 404 in the second, where only two of a ledger's six disks were lost. So neither two induct stations that agree, nor a plan that has just been fetched, is evidence.

## Test
In `tests/site_plan/test_grown_sites.py`, the test of eject stations that were added, and that of the refused vouch, fail without the fix. The two histories are `back_on_the_second_plan`.
The first of them and the case of one emptied disk of two are expected to fail. There is one new test each in `test_labelled_disk.py`, `tests/admin/test_commands.py` and `tests/checker/test_undeliverable.py`.

## Cost
A revocation exits with 3 while most of an earlier plan's eject stations lack it, even if they are few of the present ones.

## What was tried and failed
The second case served once a growth needed more than half, and a start only half. That lost saved tasks, and was taken out again: see [438](438-half-of-the-witnesses-is-too-few.md).

## Since version 0.3.0
The refusal stays, and its tests now assert it. What is left is a limit, and no longer an open bug: see [136](../136-small-sites-are-safe-by-default.md).
