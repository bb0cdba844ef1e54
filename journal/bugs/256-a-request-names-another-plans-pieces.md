# 256. A request named the pieces of another plan as held

## How it showed
A node that had heard the seal of version 2, true or replayed, told a holder of version 3 that it had that piece. So it was not sent the seal, and had to wait for the slower way.

## Cause
The request listed the newest download with a true seal, whatever the holder had.

## Fix
It lists the download of the holder's version.

## Test
`test_pieces_of_one_plan_are_not_taken_for_those_of_the_next_when_a_node_asks`, seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing failed.
