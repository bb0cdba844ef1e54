# 518. Forged word of a newer key ended all bidding

## How it showed
A tester who attacked the second mend of [330](330-a-bid-under-the-old-key.md) found it, on real processes. The holder of one robot's key sent one frame in each node's name, tagged as if that node had a newer key. No robot bid or renewed again until the key was changed.

## Cause
A robot says nothing while all its neighbours have a newer key. It forgot that of a neighbour only when its own key changed.

## Fix
Only a neighbour's latest frame counts. One that sends no more is no neighbour after 2 s. So forged word lasts until the true node's next frame, about a quarter of a second.

## Test
`test_forged_word_of_a_newer_key_silences_no_robot_for_long` in `tests/auction/test_revocation.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.
