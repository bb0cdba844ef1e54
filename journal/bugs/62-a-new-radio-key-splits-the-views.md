# 62. A new radio key split the views

## How it showed
After `skerry keys rotate` or a revocation, a parked fleet of 30 disagreed for up to 9 s, in 4 seeds of 5.

## Cause
Nodes on either side of the key don't hear each other, and the plan that carries it spread slowly. Neighbours noticed each other only by stamps, up to 7.5 s apart. An answer waited up to 1 s, and one lost piece cost a whole new round.

## Fix
A frame under another key makes its hearer send its stamp at once. A node that is behind asks one neighbour by name for the pieces that it lacks, up to twelve times a second, and that one answers with no delay.
The earlier way stays, for when a stranger poses as that neighbour. No node accepts the old key for any longer than before.

## Test
`test_the_fleet_agrees_while_a_new_radio_key_spreads`, which was expected to fail before. On that floor 10 seeds of 10 keep both promises, and 25 of 25 with a burst of parcels at the same moment.
At Hallbrook, with 330 moving robots, 4 seeds of 4 kept them, and 6 s after the change 20 to 54 robots lacked the plan. 600 robots were not measured again.

## Cost
A new kind of frame. A node that is asked may use a tenth of the air, and 0.15 s of it at once.

## What was tried and failed
Accepting both keys for a while was passed over, since a revoked robot would be heard for that long. Sending 64 pieces a step instead of 16 gained little. In that trial series, one Hallbrook seed of four broke promise 3 by 0.7 s at 16, so the margin there is thin.

## What is still open
A plan of 39 kB still takes seconds to cross Hallbrook. With 330 parked robots and 40 parcels listed at the very moment of the change, promise 3 broke in 4 seeds of 4, for 2.3 to 7.2 s, and promise 4 in two.
A full fix has to pass the key from neighbour to neighbour without the plan, which needs a key for each pair of robots and a signed list of who may have it. That was not built.

## Attempt to break it
The new request let a stranger [stop every node](253-a-long-stamp-stops-every-node.md) and [fill the air](254-a-crowd-answers-a-stranger.md), and could [name the wrong pieces](256-a-request-names-another-plans-pieces.md). The slower way [could fill the air too](257-a-whole-crowd-insists.md). With 330 parked robots, some still lacked the plan after 11 s in one seed of three.
