# 253. One false stamp stopped every node that heard it

## How it showed
On a site of real processes, one radio frame with no key ended all three induct stations and the robot, with status 3. No release had the bug.

## Cause
Since [bug 62](62-a-new-radio-key-splits-the-views.md) a node repeats a newer stamp's digest in its request. The digest could have any length, and a radio raises at a frame over its MTU. One that just fitted made 40 hearers take 65% of the air.

## Fix
A stamp whose digest is too long doesn't decode.

## Test
`test_no_stamp_makes_a_node_send_a_frame_that_is_too_long`, seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing failed.

## Attempt to break it
Some 3,900 stories sent every kind of message with hostile fields, and true and damaged pieces, to robots and stations by radio and wire. Nothing raised, no frame was too long, and the true plan always arrived.
A challenge could draw too long an answer on the wire ([291](291-a-challenge-draws-a-long-answer.md)).
