# 420. Two new radio keys at once split the views

Open. It is another remainder of [bug 62](62-a-new-radio-key-splits-the-views.md).

## How it showed
A tester found it in the simulator, with 330 parked robots at Hallbrook and 40 parcels that were listed as the first key set out.
With the second key 0.5 or 1 s later, promise 3 broke in 3 runs of 3: the views differed for 2.05 to 2.7 s. With it 2 or 3 s later, it broke in none of 3. It has not been tried on real processes.

## Cause
A frame has two tags, under the newest key and the one before it. A robot that still has the first of the three keys hears nobody who has the third, until a plan reaches it.

## Test
`test_so_does_a_robot_that_lacks_two_new_keys` in `tests/auction/test_revocation.py`, an expected failure. It shows the cause with two robots.

## What was tried and failed
The second tag was kept under the oldest key of the last 30 s. Then the nodes with the middle key are the deaf ones. The same three runs broke, for up to 5.3 s, so that was undone.

A tag for every key of the last 30 s should end it. That is a new format of frame, which shrinks the payload with each key and gives a forger more chances. It was not built.
