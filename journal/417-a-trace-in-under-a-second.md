# A trace in under a second

## The problem

With 35 million parcels, a trace that asked 40 scripted stations took 1.0 to 2.1 s. No real station had been asked.

## Three causes

**Imports.** A client loaded NumPy for the name `Cell`, and Pydantic to describe its records' fields. On a busy machine they took about 0.18 s and 0.17 s. It now loads neither, and the OpenAPI document is the same.
That brought the trace to 0.42 to 0.64 s, or 0.36 to 0.42 s with Python's cached bytecode. Turning the collector off, and keeping httpx from loading its own command line, gained no more than the noise, and were not kept.

**A storm of requests.** Against 40 real stations that were short of processors, traces took 4 to 10 s, and the stations saved a third as many tasks meanwhile.
A read races to further stations after 0.15 s. When all stations are slow, all 40 reads do, and so make them slower. With scripted stations that take 0.6 s, one trace made 640 reads, and one round of the archive 629.

| option | why, or why not |
| --- | --- |
| Ask who is alive first, and then read. | A dead station would be waited for twice. |
| One limit on all the extra requests. | Requests to a dead zone would hold every place. |
| A station is slow once it has taken twice the median. | Chosen for searches. A few dead stations cost as little as before. If over half are dead, the race begins after 2 s. |
| A station that has just answered gets a second more. | Chosen for the archive, whose rounds begin with a survey. Single reads had that rule already. |

**A promise that nobody needed.** With a station down, a search that finds nothing waits 1.5 s for that station's word. A parcel that is in the archive now counts as found.

## Figures

They are from `benchmarks/archive_live.py 40 150` on the full file, with no cached bytecode, at the lowest priority on 32 cores with a load of about 50.

| | |
| --- | --- |
| a trace of an idle hub, 12 times | 0.49 to 0.80 s |
| while it takes 100 times Hallbrook's peak, 8 times | 0.67 to 1.46 s, of which 0.5 to 0.8 s is the command's own CPU |
| while a station hangs | 0.81 to 0.93 s for a parcel on a belt, and 2.25 to 2.87 s for a barcode that never was |
| intake | 50,000 outcomes in 150 s, each once, with 17 s of CPU, in 45 to 46 MB |
