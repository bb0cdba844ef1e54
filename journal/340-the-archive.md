# An archive that knows what it lacks

## The problem

Stations prune a task an hour after its outcome. On a site of 44 nodes, yesterday's parcel could not be found, and there was no report of a shift.
Storing the client's stream with its cursor is easy. The hard part is that a report must never show a lull where the archive was only deaf.

## How to read the stream

- **The endless stream** was the first plan, and was dropped on reading it. It retries a silent ledger without a word, so an idle belt and a lost one look the same. It also gives a cursor only with an outcome:
  an archive that began on an idle site, and was then stopped for two hours, would have skipped outcomes with no gap.
- **Passing on its keep-alives** was not built. One may lie in a socket while the archive is paused, so it proves nothing about the time at which it is read.
- **Rounds with `follow=false`,** every 2 s, were chosen. "Caught up" is a station's checked answer to a request whose time is known. The client's `hub_events` now tells how each ledger's part ends, with a cursor.
  A round over 40 stations costs 0.23 s of CPU, nearly whatever it brings. Outcomes are up to 3 s late, which no record needs to beat.

A gap runs from the station's last "caught up" to the moment at which it is found. That is up to an hour too long. The first outcome after it would give a closer end, but outcomes are numbered in another order than they end.

## Once, and two writers

The cursor is committed with its rows, and the uid is a unique key as well, since the stream may repeat an outcome after a power cut. That one index also serves the search, as a uid begins with its barcode.
A second writer would therefore do no harm, but would double the work. It waits on a lock and takes over. Refusing it would leave systemd's copy down for good after somebody had run one by hand.

## Deleting

Deleting by the archive's clock alone empties the file if that clock jumps ahead. Deleting by the stations' loses a chute's records at once if its clock is in 1970. A task goes only when both call it old.
SQLite uses freed pages again: in a test of 480 days, the file grows by under 5% in the second half. So there is no vacuum, and no file for each day.

## Numbers

All are from `benchmarks/archive.py` at a low priority, on 32 cores with a load of about 100. The full size was run once, before the two changes below.

| | 200,000 parcels | 35 million |
| --- | --- | --- |
| trace, file only | 0.45 to 0.63 s | 0.67 to 0.92 s |
| trace, asking 40 stations too | 0.88 to 1.10 s | 0.99 to 2.12 s |
| a shift's report | 0.46 to 0.62 s | 0.84 to 1.16 s |
| catching up, outcomes a second | 7,600 to 8,600 | 6,800 to 7,900 |

A report counts its rows in Python, in about half a second for a shift, so tables of hourly sums were not needed. They would also have lost exact percentiles.

**A trace's time is not in the file.** It is in imports and in 80 HTTP requests. The stations are now left out when the story ends with a delivery, and the trace says so, which gives the first row.
Importing the client only when it is needed then took the small file's trace to 0.25 to 0.39 s. A trace that asks 40 stations still takes 0.8 to 1.2 s.

**Memory was flat while following, and not while catching up.** Five backlogs of 200,000 left 153, 168, 177, 183 and 189 MB. The first guess was that the client kept whole answers, since 40 streams of 2.4 MB matched the growth.
That was wrong: tracemalloc showed a steady 13 MB. It was glibc's heap for each thread. With one heap the figures were 99, 101, 102, 102 and 102 MB, and it was no slower.

## Output

A site has no matplotlib, so the plots are inline SVG. In CSV, `="007"` looks best in Excel but is itself a formula, so barcodes get an apostrophe. All of them do, since `MAR-1` would become a date.
