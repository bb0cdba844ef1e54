# Costs that grew with a ledger's rows, and the wear of a disk

## The problem
With 17,500 rows in each of six ledgers, one station's restart held up the others' acknowledgements for 6.8 s, and a list took eleven times as long as with 850 rows.
Six stations also wrote 779 kB for each delivered parcel, or 486 kB once commits were grouped. `benchmarks/stations.py` measures all three.

## Rows
A profile of a restart showed Python visiting every row several times in each change of generation: to sort a snapshot, to digest each page, to join, and to install.
Copies of a ledger differ in a few rows. So `ledger/row_table.py` keeps the rows in their order, beside an array of digests. A copy or a comparison is then one call into C,
and Python visits only the rows that differ. Lists read from a sorted index.

What was left was the collector, which walked the loaded rows again and again during a start. They are now frozen once they are loaded.

The search for the rows that differ took a round trip for each narrowing. With syncs of 200 ms and only 200 rows, that was up to 5 s of a restart.
A request now also has the digests without the last 6, 24 and 64 rows. The others' worst acknowledgement went from 6.2 s to 3.0 s, in one run each.

A Merkle tree would take away the last linear step, which is a copy of a few hundred kB. That takes under a millisecond at `rows_max`, so it was not built.

## Wear
These are bytes written to the device for one commit of one row.

| store | kB a commit |
| --- | --- |
| pages of 4,096 bytes, with `REPLACE` | 20.0 |
| pages of 1,024 | 13.7 |
| pages of 512 | 8.6 |
| pages of 512, with an upsert, which leaves the index alone (**chosen**) | 6.8 |
| a table that is only appended to | 5.8 |

The floor is about 5 kB, since a sync writes at least one block of the file system. The table that is only appended to would have needed compaction and a migration, for 15%.

The other half was the count of commits. A mirror stored `committed_upto` in a commit of its own. It now rides on the next commit of any ledger on that disk.
That gave 306 kB a parcel. The count file, which was synced once a second, is now synced every five.

Small pages had a cost that we had not foreseen. The log's limit is in pages, and a busy station filled it in ten commits. Emptying it takes three syncs, which
cut the throughput on slow disks. So a station with mirrors has a log of 4.5 MB.

## The third sync
Under load an answer waited at the gate for other tasks' changes, so a save took up to six syncs' time: two at its station, two at the mirrors, and two more at its station.
It now passes if its own row and the ledger's generation are synced. On virtual time, with commits of 0.1 s, the slowest of 100 saves went from 0.59 s to under 0.42.

## What was left
A lone save takes two syncs in a row, the owner's and then its mirrors'. Sending before the owner's sync would save one, but a crash would then look like a restored disk,
and count against the bound on lost disks. A restart stops a ledger for five rounds, each of which can wait for a sync at both ends.
