# 664. A robot that was pushed clear was silent about its pick

## How it showed
The fuzzer found it, in the seeds 790086, 22700418 and 30801956. A task read `unconfirmed`, and then `delivered`. [Entry 436](../436-the-causes-of-bug-664.md) traced it.

## Cause
A robot spoke of a hold only by its file. It had rightly distrusted that, though the scanner on its deck read the very parcel.

## Fix
A hold that the file lacks counts as used if the scanner reads its parcel.

The two other causes in that entry break no promise. The wait for eject stations is a documented refusal. The carrier that needed a lap was really unheard for `give_up_s`, and its token was voided before its task ended `carrier_lost`.

## Test
`test_a_scanner_on_the_deck_shows_a_pick_that_the_robot_has_forgotten`, and the first two seeds in `tests/fuzz/test_found_bugs.py`.

## Cost
None.

## What was tried and failed
Nothing failed.
