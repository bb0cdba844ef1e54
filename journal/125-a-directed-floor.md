# 125. One-way aisles, and distances that name their direction

## The problem
Every distance came from one flood outwards from a goal, and callers read it in whichever direction they needed. A search of all uses found the drive from B to A standing in for the drive from A to B in
the second bid of a bundle, the battery's guard, a carrier's time until it is free, its trip to ask about a task, the nearest station for a report, four of the ledger's allowances, the way out of a closed aisle (in the plan exchange and in the VDA 5050 pilot),
textbook CBBA, `reach_m`, the checker's longest trip and the assignment benchmark. The test world's router also reversed a route, and let a vehicle turn round between two cells. With one arrow on the map, each would have been silently wrong.

## What was built
- An arrow bars the move against it, into its cell and out of it. Turning every arrow round then gives exactly the reversed graph, so `Floor.reversed` is an ordinary floor, and every "from" table is its "to" table. Without arrows it is the same object, so nothing is held twice.
- No name without a direction is left. `field`, `induct_m` and `induct_s` were renamed, not kept as aliases, so that the type checker found each caller.
- `reachable` means that a cell can be reached and left. Starts, steps aside and pushes already asked it, or now do.
- The plan's layout has one more field, left out when it is empty. A draft's id is a hash of the encoded layout, and a default that was written out would have made every existing `site.toml` look edited.
- The drivers' router went straight on wherever it could, which is not the fewest turns. Both now use the test world's.

## Options
**A general graph with place ids.** Cells are already stable ids in plans, reports and histories, and holds and sight are defined on cells. The grid stays, behind `Floor`; node logic no longer reads its width, height or mask.

**SciPy's `csgraph`.** One run on Hallbrook, in processor time:

| | NumPy frontiers | `csgraph.dijkstra` |
| --- | --- | --- |
| the table of 40 stations | 19 ms | 82 ms |
| one goal | 2.4 ms | 2.0 ms |
| import | | 0.9 s and 28 MB |

It would slow every robot's start for no gain.

## How it was checked
- 40 fuzz seeds (32 with the auction, of which 8 with slow transfers or harsh cases, and 4 each with CBBA and central) gave the same histories before and after, line for line, apart from `usage`.
- Each of 18 uses was reversed in turn, and the tests on rings caught 15. The three missed were allowances of the ledger, which then got a test of their own.
- 350 fuzz seeds with arrows broke no promise. One left tasks open, as central did.

## A wrong guess
I took stepping aside to be harmless once it obeyed the arrows, and the fuzzer agreed, because its floors are small. On a ring of 400 m with a swap time and a fault of 100 s, 4 of 9 runs gave parcels up, and 3 broke promise 1.
A carrier that was not unloaded within 5 s went "to the back of the line", which there meant a whole round. The eject station rightly said that nobody was waiting.
Now a carrier keeps its berth where it could not come straight back, and the ledger no longer assumes that such a line moves. In 12 such runs no parcel was given up and no robot ran flat.
The price is that one parcel whose ledger is away holds up the others at that chute, as it would on a real one-way aisle.
