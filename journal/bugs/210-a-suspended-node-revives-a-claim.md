# 210. A suspended node revives a claim (partly fixed)

## How it showed
In a story, a robot's monotonic clock stands still for 30 s, while the claimant of a waiting parcel dies. When it runs again, everybody names the dead robot for one more lease.

## Cause
The fix of [63](63-a-jump-of-the-clock-ends-every-lease.md) brought this in. The robot takes the time that it has missed for a jump, and moves its old leases along. A paused process is not affected, since its clock runs on.

## Fix
A deployed node now runs on Linux's `CLOCK_BOOTTIME`, which counts a suspend. That was not tried on a computer that really sleeps.
That left a node whose every monotonic clock stands still, as a virtual machine's can.

## Test
`test_a_node_whose_clock_stood_still_revives_no_claim` in `tests/auction/test_leases.py` holds the second fix, below. `tests/runtime/test_node_clock.py` holds which clock a node reads.

## Cost
None.

## What was tried and failed
At first nothing else was built. To a node whose clocks all stood still, the fleet looks just like an island with a later clock. It could stop moving leases, but that is bug 63 again.

A second look changed no code. No fix can be complete: a node that wakes and hears nobody can't know that time has passed, so it names the dead robot for the rest of the lease.
What could be ended is the spreading of that claim to others. Three ways were weighed, and none was built.

| way | why not |
| --- | --- |
| Take it for a freeze if a recent neighbour is suddenly ahead, and doesn't say that it has jumped. | It would pass the test, whose robots are parked. On a working floor a node wakes among strangers. |
| Have the nodes that saw the claim lapse overrule it. | A moved claim looks like a new bid, and every node would name the robot until it was overruled. |
| Give each logical clock a random name, which its followers take over. A later time under the node's own name means that time has really passed. | It fails only if the fleet has jumped during the freeze too, so it is the one to try. But names have to become one when clocks meet without a jump, which takes a field in every frame. |

## The second fix
A node still moves its leases at once, so that no view changes. But the moved claims of other robots are *unproven*, and it sends none of them, until it has a sign that the jump was one:

- it hears a frame with the time that its own clock would now show without the jump. In a merge, the neighbours that are still behind send one within milliseconds, to ask about the later time. After a freeze nobody has that time.
- or it hears a neighbour with the same digest, which is what the last nodes to jump hear.

After a second with neither, it ends those claims. Any neighbour that truly holds one gives it back. This needs no new field, and works among strangers.

The test was the expected failure, and now has eight cases: a robot or a station, halted or not, with or without the frames that waited. It also holds that no other node names the dead robot at any step.
It costs a lone node, which meets a fleet with a later clock, the claims that only it knew of. Their robots were in another island.
[Bug 519](519-a-radios-backlog-passes-for-proof-of-a-jump.md) was a hole in this fix, and [bug 520](520-withheld-claims-slow-a-merge.md) a further cost of it.

## Why the rest can't be fixed
Take a node that hears nobody, or a group of nodes on one frozen host that hear only each other. In one run they are frozen for 30 s, while a claimant elsewhere dies. In another they are not frozen, and the claimant is only out of range.
Every clock that they can read and every frame that they get is the same in both runs, so they do the same in both. To keep promise 5 in the first, they must drop the claim within 2 s of waking, and so in the second within 2 s of any moment at which they last heard of it.
That is a lease of 2 s, for all claims at all times, and it would have to be renewed across the site more often than promise 3 lets news take to cross it.
`test_a_node_whose_clock_stood_still_names_no_dead_robot_though_it_hears_nobody` shows this, and is expected to fail.
