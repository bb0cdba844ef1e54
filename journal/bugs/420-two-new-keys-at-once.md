# 420. Two new radio keys at once split the views

Fixed, by the rules in [journal 170](../170-spreading-a-radio-key.md). The rest of this entry is from before that. It is another remainder of [bug 62](62-a-new-radio-key-splits-the-views.md).

## How it showed
A tester found it in the simulator, with 330 parked robots at Hallbrook and 40 parcels that were listed as the first key set out.
With the second key 0.5 or 1 s later, promise 3 broke in 3 runs of 3: the views differed for 2.05 to 2.7 s. With it 2 or 3 s later, it broke in none of 3. It has not been tried on real processes.

## Cause
There are two.

1. A frame had two tags, under the newest key and the one before it. A robot that still had the first of the three keys heard nobody who had the third, until a plan reached it.
2. Records pass from a node with a newer key to one with an older, but not back. In one traced run, one part of the fleet went on lacking the other's listings while the plans spread.
   That fits a row of robots which joins two parts, and passes nothing on until the newest key has gone along all of it. One key took 1.7 s there, and a second that set out a second later made it 2.6 s. This is [bug 330](330-a-bid-under-the-old-key.md), made longer.

## Fix, for the first
A frame now has a tag under each key that its sender has given up in the last 30 s, eight at most, and a byte that counts them. One hash gives a hearer its tag for all eight places, so a false frame still costs three hashes. A node accepts only its own newest key, as before.
A node that skips a plan never has that plan's key, and makes no tag under it.

It did not help on the large site. With seeds 1 to 4 and the second key 0.5 or 1 s later, promise 3 broke in 3 runs of 8 before, for up to 3.9 s. With this and the mends of bugs 330 and 436 it broke in 4 of 8, for up to 3.2 s.

## Test
`test_so_does_a_robot_that_lacks_two_new_keys` in `tests/auction/test_revocation.py` was the expected failure, and now passes. `tests/net/test_transceiver.py` holds that every recent key hears and none is heard, and that no changed byte passes.
`test_a_large_fleet_agrees_while_two_new_radio_keys_spread` in `tests/sim/test_agreement.py` is expected to fail.

## Cost
8 bytes a frame for each former key, and one more, for 30 s. A forger has ten chances in 2^64 with each frame, where it had three.

## What was tried and failed
The second tag was kept under the oldest key of the last 30 s. Then the nodes with the middle key are the deaf ones. The same three runs broke, for up to 5.3 s, so that was undone.

A robot that lacked the key repeated twice, unchanged, each frame under a newer key that had brought it news. That needs no trust in it. But nothing mends the loss of such a frame, and seed 1 still broke, for 3.1 s. It was not kept.

Holding the second plan back would end it, and would leave a revoked robot its key for that long. The way that is left is to send the key ahead of the plan: see bug 330.
