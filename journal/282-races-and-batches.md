# 282. Racing reads, and batches

## Reads

With three of twelve hosts dark, `skerry status BARCODE` took 19 s: 5 s for each dark host in turn, 1.5 s in which a mirror waited for a dead owner's word on a 404, and 2 s for the survey of removed stations.

Reads now go to further stations after 0.15 s, the survey runs beside them, and a search asks mirrors not to wait. Fifteen stations and the command shared two cores, three runs each:

| | `status BARCODE` | with `--induct` | `drain` |
| --- | --- | --- | --- |
| no host dark; 0.5 s of it is imports | 0.7 to 0.9 s | | |
| twice as many stations at each step | 1.2 to 1.4 s | 1.1 to 1.3 s | 1.4 to 1.6 s |
| four times as many (chosen) | 0.9 to 1.1 s | 0.7 s | 0.7 to 0.9 s |

The machine was busy, so part of that difference may be noise. A barcode that is nowhere takes about 3 s, since that answer does wait for the owners.

At first a search passed over every station that took 0.3 s, and named three sound ones under load. It now waits if the survey has heard them all, and names those that it did without.
Writes never race, since each unanswered copy leaves a doubt. A race of `/healthz` picks their station.

## Batches

A batch makes the single requests in one turn of the station, so it has no rules of its own. One thing broke that: with 512 buckets, about one task in eleven of a batch of 100 would have made a later one's stamp stale. So staleness is judged for all before any acts.

Milliseconds for the client's `submit_many` on six stations that shared two cores, three runs each. Cancels are alike, and redirects take up to half as long again.

| syncs | 1 task | 10 | 100 | 1,000 at four stations | 100 single calls (one run) |
| --- | --- | --- | --- | --- | --- |
| in memory | 13 to 37 | 18 to 19 | 75 to 93 | 550 to 849 | 719 |
| 10 ms | 33 to 60 | 43 to 55 | 149 to 190 | 885 to 960 | 3,412 |
| 50 ms | 114 to 118 | 118 to 226 | 246 to 330 | 1,647 to 1,849 | 12,088 |

A hundred tasks take five syncs in a row and not two, since a mirror is sent 32 rows at a time. That window also bounds the repeats on a slow wire, so it was left.
