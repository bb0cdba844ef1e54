# 1125. Stations go on behind the cut after a write-off

It was fixed in two steps. The sections up to "What was left" tell of the first, and the last section of the second.

## How it showed
A reviewer of the known limits named two cases. An owner on a new disk goes on with the written-off, and saves a repeat again. And the written-off say 404 of a task that was saved without them.

## Cause
Nobody behind the cut knows of the write-off, and they are a quorum of the old volume.

## Fix
A mirror says 404 only once the ledger's owner, or else all its keepers, have said that they know of no later volume.

A checkpoint of a later volume now proves a loss, so an owner that joins the written-off says `lost`. That alone left a moment open, since running mirrors let a station in before its keepers have answered. So it does not become the sequencer until it has judged their word.

An owner that has got its ledger from its mirrors, onto an empty disk, saves and denies no task until half of its keepers know of nothing that it lacks. Its disk notes that, so a second restart does not end the wait. At first the tasks that it had went on meanwhile, which was bug [1934](1934-a-new-disk-goes-on-with-ended-tasks.md).
A keeper that tells of a loss counts as silent here, so a stolen key gains nothing by a lie.

A sealed ledger saves no task until one of its keepers has stored the new volume, or an operator has confirmed the plan. Otherwise they would all let the written-off say 404.

## Test
`tests/ledger/test_write_offs_keep_answers_true.py`. The fuzzer reads as a writer does, and no longer excuses a denial by the written-off.

The fix shifted a random history of `tests/ledger/test_group_commit.py`, in which a mirror then announced a committed value that it had written only as part of a later one. The test wrongly called that unwritten. It now accepts it if a commit quorum has that value, and the sender the later one.

## Cost
A mirror's 404 takes one more round trip, and 0.2 s more while the owner is down. While a keeper is down too, the answer is 503.
A station that restarts while most of its keepers are silent serves a second later. A station on a new disk takes no new task while most of its keepers are silent.

## What was tried and failed
At first a mirror never said 404 without the owner. One dead station then turned its neighbours' 404s and 410s into 503s (bug 1542), which broke the audit's promise C16, that mirrors answer reads.

The wait of a new disk was once undone, since the checker called its 503s needless (seeds 100868073 and 30434013). A sound site looks the same to that station, so it can't save safely, and the wait is back.
The checker allows it from a start on an empty disk until half of the keepers have first been in reach. It still fails the first seed ([1781](1781-the-checker-misses-an-empty-backup.md)).

## What was left
These two histories give the owner the same disk and the same datagrams (`test_a_forgotten_write_off_looks_like_a_dead_station_and_a_dead_chute` in `tests/ledger/test_histories_that_look_alike.py`).

1. A cut parts the owner, one mirror and one keeper from the rest. The other four mirrors are written off, and a task is saved. That mirror and that keeper die, and the owner starts among the rest, on an old or empty disk.
2. The same three nodes die at the time of the cut, and the owner starts again.

A submission of that task is a repeat in the first, and new in the second. Only the two silent nodes could tell them apart, so a refusal has to last until one of them answers.
In the second history, one dead station and one dead chute would then stop a sound station's whole belt. Promise 6 allows a 503 only where a station can't save safely, and the manual of 0.3.0 has a station restart with five of its six replicas.

With five mirrors written off, the only silent node is one chute. An operator who confirms the plan in place of the keepers ends the wait too.
The fuzzer still excuses a station that joins the written-off.

## A sample of seeds that the fix shifted
With the wait of a new disk, seed 100000002 has another history from 16.5 s on, and no longer ends a loading in doubt. It was the only one in the sample of `tests/fuzz/test_slow_transfers.py` that did, so that test failed, though every trial passed.
The sample keeps all its seeds and assertions, and has four more: two that end a loading in doubt and two that end an unloading. Of the 220 seeds from 100000041 on, none failed, 21 reach the first path and 2 the second.

## The second fix: every start waits
The two histories above can't be told apart, so the station now waits in both. At every start, half of its keepers must know of nothing that it lacks, and a write-off counts once most of them have stored it, whether the ledger is sealed or continued.
An operator's confirmation ends only the wait that is under way, and no longer one that a later write-off begins. [Entry 2101](../2101-a-ledger-names-its-keepers.md) has the design and its cost.

The tests are `test_nor_on_a_disk_from_before_the_write_off` and `tests/ledger/test_keepers.py`. The checker excuses the wait until each of enough keepers has had 3 s to answer (`checker/evidence/keeper_waits.py`).
The fuzzer excuses a station that joins the written-off only if an operator has confirmed its plan, or an eject station has lost its disk.
