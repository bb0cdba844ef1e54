# 2641. One table for transfers, and the special cases that had to stay

## The problem
Five modules each decided a part of "has the parcel moved?". The aim was one table, three profiles of hardware, and a fifth less code, with no new false outcome, and with partial sensors still working.

## What changed
- `transfer/verdict.py` has the table. It replaces three predicates about sensors and two about orders.
- A driver's thread reports a reading and its age, and no longer decides when that lapses.
- What a belt can do is one record, worked out when its driver is opened, in place of five questions at each step.
- The bench vehicle has no protocol of its own. Its sensor reads a file, which notices a restore. So an old `.deck` file now costs it its parcel, as it does a real vehicle.
- The head of a belt no longer guesses at absence from times ([1940](bugs/1940-a-parcel-is-late-before-its-task-is-saved.md)).

## The code is not shorter
We counted the lines that are not blank, a comment or a docstring. The files are `transfer/`, `eject/unloading.py`, the drivers `threaded.py`, `bench_*.py` and `vda5050/lifts.py`, and in `induct/loading/` the modules `belt_head`, `belt_list`, `blind_stand`, `loading` and `loadings`.

| | before | after |
| --- | --- | --- |
| all those files | 3,786 | 3,867 |
| `transfer/` alone | 2,305 | 2,324 |

The bench's file is longer than the protocol that it replaces, and [the way back](2640-numbered-loadings.md) is new. Each of the other special cases turned out to guard an outcome.

| special case | without it | how we know |
| --- | --- | --- |
| the learned trust in a load sensor | The test that a vehicle with a lagging sensor never has two parcels aboard fails, and 14 stories end with a sound parcel undelivered. Keeping only the loss of trust would save a few lines. | It was deleted, and 15 tests in `tests/vehicles` failed. |
| the sight `GONE`, as evidence of a pick | A task ends `unconfirmed` in its chute if its station restarts in the pick, also at a controlled belt. | It was deleted, and two tests in `test_what_shows_a_delivery.py` failed. |
| the sight `UNPASSED` at belts | A controller that has restarted looks like a belt with no sensor, so with `trust_lifts` a pick of nothing reads `delivered`. | By reading, and bug 1361. |
| the rivals | The belt would have to stop until the crashed robot is back, and the set of such robots would still be needed for that. | By reading, and bug 1308. |
| the blameless rival | Either every robot that crashes in a pick at two berths rejects its parcel, or one delivers the next parcel as its own. | By reading, and bug 1642. |

A fifth could be had only by refusing hardware outside the three profiles, and by stopping a belt after each crash in a pick. The last two rows would go if a controller presented a parcel to one berth only, which the Modbus registers can't say today.

## Cost
We ran the first 150 s of real-peak.toml, with its crashes and seed 7302, with and without this change alone. Every handover and drop was the same, and belt wait p99 was 3.95 s in both.
In the whole scenario with seed 7301, belt wait p99 was 8.89 s before and 9.80 s after, and the longest wait 14.6 s and 13.9 s. The second run also had other changes to the test bed.
