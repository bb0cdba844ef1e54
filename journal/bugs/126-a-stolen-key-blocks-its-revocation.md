# 126. A stolen key blocks its own revocation

## How it showed
On a real site, somebody with a robot's key overheard `skerry keys revoke` and answered it with a vote. The command ended with "too few stations answered", twice in two tries. An eject station's key does the same, and is sent the request anyway.

## Cause
Any node of the plan could prove a vote. It did not count towards the majority, but the ballot that it claimed to have accepted had to be proposed. That was the last plan's, which anybody can fetch, and which no station takes again.

## Fix
The command heeds only induct stations' votes.

## Test
`test_only_an_induct_station_s_key_can_vote`, seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
Only read. A station that catches up counts only induct stations' votes too, and a stamp needs its own station's key.
