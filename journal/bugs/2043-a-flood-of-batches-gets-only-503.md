# 2043. A flood of batches got neither 201 nor 429

## How it showed
Forty clients kept sending batches of 100 to one station. For 40 s none got a 201 or a 429, and the 503 blamed the replicas.

## Causes
1. Stamps were judged by a table of 512 buckets. After a few hundred other writes nearly every stamp was stale, so with four clients half of the answers were 412.
2. Every batch was begun at once, but only 512 requests can wait. The others had done their work when they got 503.
3. Each waiting submission counted the belt's places, and looked for stuck loadings, whenever it was resumed. That was two thirds of the station's time.

## Fix
The stamps' table holds the last 16,384 subjects exactly, which also ended a special case for batches. Three batches run at once, and the others wait in a line for half a second. The places are counted once after each change. A request that finds the table of waiting requests full is told that the station is overloaded.

## Figures
These are single runs of `benchmarks/stations.py flood` on a busy machine, with 160 places on the belt and the folders in memory. They count submissions a second.

| | 1 client | 4 clients | 40 clients |
| --- | --- | --- | --- |
| before | 633 saved | 155 saved, 128 full, 305 stale | no end within 45 s |
| with the exact table and the line | 600 saved | 193 saved, 40 full | 80 saved, 370 full |
| with the places counted once too | | | 180 saved, 903 full |

With many clients, the belt's room bounds the saves, since their cancels wait in the same line.

## Test
`test_a_flood_of_batches_waits_in_line_and_every_task_is_decided` in `tests/client/test_batches.py`, and one test for the first cause in `tests/induct/test_late_copies.py`.

## Cost
The table of stamps takes about 3 MB when it is full.
