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

## The second fix
A plan of 39 kB still takes seconds to cross Hallbrook. With 330 parked robots and 40 parcels listed at the very moment of the change, promise 3 broke in 4 seeds of 4, for 2.3 to 7.2 s, and promise 4 in two.

Now, for 30 s after a node has got a new key, its frames carry two tags, one under each key. It still accepts only the new key, so a revoked robot is shut out as soon as before.
The nodes that lack the plan thus hear all that the others say. What they say themselves comes across with each of them that gets the plan, since a node keeps its table.
They ask no questions of a neighbour that has the newer key, which would not hear them.

That site then kept both promises in 14 runs of 14, with the parcels listed 0.05, 1.5 or 3 s after the change. Three seeds were run again once the exchange woke its node (see bug 295), and kept them too.
The test, `test_a_large_fleet_agrees_on_parcels_that_are_listed_just_as_a_new_radio_key_sets_out`, was an expected failure. It now runs for 4 s longer, since promise 4 could not be judged in so short a run. Both rules also have small tests, which were seen to fail before.

It costs 8 bytes a frame for those 30 s. A frame that fails its tag is hashed three times, and a forger has three chances where it had one. 600 robots were not measured.

At first both tags were ordinary ones, and the intruder's test showed that 8 bytes added to any frame then passed for the other tag. Each is now made in its own way.
A node that lacks the new key can't check the last 8 bytes, and uses nothing of them.

Two tags alone made sixty robots at 1 Mbit/s jam their radio in 4 seeds of 6, since both sides now bid and ask. The turns of [bug 295](295-a-new-floor-jams-a-crowds-radio.md) ended that.
What is left is [bug 330](330-a-bid-under-the-old-key.md).

## Attempt to break it
The new request let a stranger [stop every node](253-a-long-stamp-stops-every-node.md) and [fill the air](254-a-crowd-answers-a-stranger.md), and could [name the wrong pieces](256-a-request-names-another-plans-pieces.md). The slower way [could fill the air too](257-a-whole-crowd-insists.md). With 330 parked robots, some still lacked the plan after 11 s in one seed of three.
A tester sent nine kinds of old-key, cut, grown and late frame to a real site after a revocation, and none had an effect. Six rotations with 24 robots passed. Two changes within a second did not, in the simulator: see bug 420.
