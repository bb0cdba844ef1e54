# 310. A ledger of two waits for a third station, and the checker calls its 503 needless

## How it showed
The fuzzer found it, with seed 5031010 at 4d8cc85b. A site of two induct stations grew to three, and the new one was cut from the wire before any ledger had reached it, and before it had founded its own.
The first two restarted, and an operator asked for the third to be retired. They answered 503 until the cut healed, 14 s after both were back. The checker said that they could have saved, against promise 6. No answer was wrong.

## Cause
The checker was wrong, and the wait is needed.

The promises say that a ledger of three never answers wrongly with two lost disks, "even while a third is silent". The two stations hold and hear just what they would if their ledger had moved to all three, had saved a task, and
their disks had then been restored from before that. To go on would give 404 for a saved task. So they [need every station in service](../3101-the-ledger-in-full.md#quorums-never-shrink), and the checker knew that.

But the checker takes a retirement for granted 5 s after it was asked for, unless some ledger can't commit without that station. It looked only at ledgers that had been founded.
The stations take a ledger that nobody knows of [to be where the plan puts it](../3101-the-ledger-in-full.md#retirement), since they may have forgotten it. So they refused with 409, for the third station's own ledger, and it was never retired.

## Fix
The checker now counts a ledger that has not been founded too, on the stations that the last signed plan gives it (`checker/evidence/quorums.py`). The system is unchanged.

## Test
`test_nor_does_one_that_is_refused_for_a_ledger_that_has_not_been_founded` in `tests/checker/test_undeliverable.py` is the seed's story, written by hand. It failed without the fix.
It also holds that the 503 is still needless if nobody restarted, if the retirement was granted, if the loss was accepted, or if the plan has a fourth station.

`test_two_replicas_that_restart_wait_for_a_third_station_that_is_cut_off` in `tests/ledger/test_changed_sites.py` tells both histories to real stations: the one with kept disks, and the one in which a saved task is on the third station alone.

Other fixes have moved the seed's history, so that it passes anyway. It stays in `tests/fuzz/test_known_seeds.py`. With the code of 4d8cc85b it fails under the old checker and passes under the new.

## Cost
None.

## What was tried and failed
Nothing.
