# 105. Forgetting leaves a trace

## The problem

A station pruned a task an hour after its outcome, and then knew nothing of it. Four known bugs came of that. A late repeat was saved and carried again (34).
A follower of the stream that was an hour behind lost outcomes without a word (563). A mirror that was cut off could tell a former task's outcome (572), and so withheld old ones (573).
Three mechanisms had been added to narrow them: positions in the client, pruned tasks noted as refusals, and the renewal of a barcode's newest attempt.

## What was built

A pruned task leaves a tombstone of 14 bytes: 8 of a digest, 4 of attempt and outcome, 2 of the chute. They are appended to pages, which are rows, so replication did not change.
48 fit a message with room to spare, and 5,463 pages keep at least 262,144. A row is pruned only once its page is committed, so a read quorum has the one or the other, and a probe's reply has whichever tells of the name.

## Options

| question | options | choice |
| --- | --- | --- |
| Which page? | By a hash of the barcode: a lookup needs no index, but each tombstone rewrites a page, all 8,192 pages exist after a day, and "the last 262,144" holds only on average. In the order of pruning: an exact bound, and only the newest page changes. | In order. The other was not built. |
| How to find one? | A dictionary would take about 100 bytes an entry, or 150 MB for six ledgers (an estimate). A NumPy scan of four bytes of each digest takes 2 MB a ledger with the attempts, and 26 µs. | The scan. |
| Where is the last pruned cursor? | A new field in the header, with a migration. Or prune in the order of cursors, so that it is the horizon less one. | The horizon. |
| What may a mirror say with no quorum? | Only reads that name a `uid`, which would break clients of an only mirror. Or also a named attempt that is under a day old, since no belt uses up the tombstones in a day. | The second. |
| What is the cursor of a follower that has had no event? | An SSE block with only an `id` would serve `EventSource` for free, but breaks parsers that expect `data` with it, as the released client does. A header breaks none. | The header `Skerry-Cursor`. |

The first plan kept the renewal of a barcode's newest attempt. That puts a row with a low cursor behind the horizon, and a follower that had just been given it would get 410 for ever.
With tombstones the renewal is needless, since the newest attempt reads 410 and lists the earlier ones. Rows that an earlier release has renewed get a new cursor at the first start.

Deleted: that renewal, `Refusals.may_forget`, and the client's positions with their extra round trip. The station still honours `Skerry-Position`, which needs no clock.

## What it costs

`python -m benchmarks.tombstones FOLDER [COUNT]` ran six induct stations as real processes on three cores of a busy machine, three times each way, alternately. So the times are only a comparison.

| | no tombstones | 262,144 in each of six ledgers |
| --- | --- | --- |
| private memory of a station | 59 MB | 179 MB |
| its disk | 0.6 MB | 35 MB |
| a save and a cancel, median | 104 to 122 ms | 103 to 114 ms |
| a list after a write, median | 4.5 to 6.6 ms | 16 to 21 ms |
| a restart, until every mirror is in step | 1.9 to 2.5 s | 2.1 to 3.6 s |
| the same with an empty disk | 1.8 to 2.1 s | 4.0 to 5.0 s |
| another station's longest save and cancel during either | 0.13 to 0.23 s | 0.6 to 1.4 s |

The pages themselves are 22 MB. The rest of the memory is the rows' objects, the index, and what reading the disk leaves behind, and was not broken down.
At first a list took 50 to 64 ms, and the other station waited up to 2.1 s, because every comparison of replicas hashed all 5,463 pages anew. Keeping each row's digest with the row gave the figures above, for 13 MB.
Leaving the pages out of read repair would save more, but a mirror's 410 would then need two probes.

## What failed

- Giving a new cursor to every ended row whose position was above its cursor looped for ever on a row whose serial was ahead of the sequencer's numbers.
- **A tombstone could lack a late receipt.** A mirror commits the receipt for an `unconfirmed` task and tells a client, the station misses that row, and later prunes it as `unconfirmed`.
  Asking a read quorum first left a window of a second, which a test could hit. Now the row is committed as `expiring` first. Committed values form a chain, so that either brings the receipt in, or every
  later value has the mark, and such a value is shown only once the sequencer has given it a cursor.
- `scanned_at` was first to be compared with the latest time of any dropped page. One clock that had jumped to a far year would then have refused every scan for ever. It now goes by the oldest page that is left, and skips pages dated in the future.

## What is left

Finite storage must forget some barcode. A repeat without `scanned_at` or a position, after 262,144 further tasks, is taken as new. Tasks that were pruned before the upgrade have no tombstones.

## Checks

The fuzzer's seeds from 220,000,000 on prune within seconds. In 293 of them, run before `expiring` was added, the witness held 33,600 answers of 410 and 605 gaps against all earlier answers, and found no contradiction.
One, 220000323, broke promise 6 in a way that has nothing to do with pruning: a station that crashed just as a loading was settled kept its place. The fuzzer catches three planted bugs: no tombstone, a wrong outcome in one, and a silent gap.

Six stories of the site audit, on real processes, made 13,043 requests under 30 kills. None broke a promise about pruning or the stream.
