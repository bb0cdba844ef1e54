# 161. A slow drain tied with a later undoing, and won after that was acknowledged

## How it showed
On the fake site, two stations could not hear each other. One took a stamped drain, and the other its undoing a moment later, which got 200. After the cut healed, the robot was drained. The client had not let [5 s pass](26-a-stamp-expires.md).

## Cause
Both first posts had one version. The drain replaced the undoing on the other stations after that had been settled, so both requests went on to their second posts.

## Fix
A version is a round and the station that posted it. Two posts of one round join to a state that is nobody's, so at most one of them is settled.

## Test
`test_a_slow_request_undoes_no_later_one_that_it_ties_with`. Its plain drain was seen to fail before any fix, and both cases with a leftover with the first fix.

## Cost
Two requests about one robot at two stations in the same moment can both get 503, even if they say the same. Versions now start above 65,535. Older ones are still read, and rank below. The rule holds once every induct station has this release.

## What was tried and failed
First only a drain and an undoing of one version were kept apart. A post could then still pass for the leftover of an earlier write that said the same, and 18 of 36 aimed runs undid an answer. With the fix none did, nor any of 988 random runs.

## Attempt to break it
Run: the join is idempotent, commutative and associative on all triples of 40 states, with old versions, ties and retirements. In 30 random stories on fake sites of 2 to 8 stations, unstamped drains and undoings raced through cuts, losses and restarts. A last request then got 200, and every station and the robot ended with its state.
By the code, two like requests that race at different stations now tie too, and may both get 503.
