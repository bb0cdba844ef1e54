# Views: cheap to record, packed at rest, judged in parallel

**The problem.** A run of sixteen-halls.toml (9,600 robots) left over 14 GB of history for four minutes, and all of it was sent to
one machine. Nearly all of that is views, at 21 bytes each. The checker used one core and 26 bytes of memory a view. Recording less
was not an option, since promises 3 to 5 are about every view at every instant.

## Recording: little to gain
I expected `Recorder.view` to matter, and it hardly does. A profile of all of peak.toml's processes does not show it among the
functions above 0.8% of a robot's time. A call costs 0.5 to 1.1 µs, depending on how busy the processor's other thread is.

| option | gain | taken |
| --- | --- | --- |
| fewer look-ups in `FileWriter.view` | 1.14 to 0.91 µs, measured alternately | yes |
| a mapped window of 4,096 rows in place of 1,024 | none that I could measure | no |
| one time stamp for a whole step | 0.15 µs, the cost of reading the clock; not built | no: a storm's step can take 100 ms, and its views would look that much earlier |
| shorter rows while the run is on | not built | no: every saving costs Python instructions in the hottest place |

## Packing
So rows stay as they were while the run is on, each on its own machine's disk. When the nodes have ended, each machine sorts its
own rows by lot and time, stores each time as the step from the one before, groups the rows' bytes by position, and compresses blocks
of 4,096 rows with zlib. An index gives the rows of each lot. The counters go into the index: they were 32 kB of mostly zeros for
each life of each node, which in a run of two-halls.toml was as much as all the views.

| history | views | raw | packed | packing took |
| --- | --- | --- | --- | --- |
| two-halls.toml, a real run | 2.6 million | 66 MB, and 65 MB of counters | 10.2 MB | 0.8 s |
| made up, 9,600 robots | 393 million | 8.3 GB | 1.46 GB | 24 s on one machine of 8 cores |

That is about 4 bytes a view, most of it the time. The two-halls run had 212 violations of promise 4, and its `report.json` was the
same, byte for byte, from the raw rows and from the packed ones.

**Why by lot and not by task.** Sorting by task needs the stations' word on which lot is which task, and a machine that was cut
off may lack it. By lot, packing needs nothing but the machine's own files, and a mistake in that word can't be baked in.

**Order within a node.** A node may clear one lot of a task and name a claimant for another lot of the same task within half a
microsecond. Sorted by lot, those two rows are ordered only by their times. Times in whole microseconds, my first plan, could have
swapped them and left the wrong last view. So the tick is 0.12 µs, at about 3 more bits a view, and a node's equal times are set one
tick apart. Runs on virtual time, where equal times are the rule, are not packed. The first version also assumed that a file's times
rise. That is true of real runs, but the checker's hand-written histories showed at once that it should not be assumed.

**The annals** were also sent whole by every machine, though each has a copy of all of them. Now a machine sends its own
streams, and those of machines that are away.

## Judging
| option | for | against |
| --- | --- | --- |
| each machine judges its own nodes | nothing to send | agreement is about sets of nodes that span machines, so it can't |
| each machine judges a share of the tasks | uses every machine | all-to-all transfer, and a machine lost during it needs a protocol of its own |
| **one machine, with a process for each core** | `skerry check DIR` stays the one checker | memory in proportion to the views |

I built only the last, because it was enough. Workers are forked, so they share the evidence. Each unpacks the lots of a few hundred
tasks at a time and returns their tracks; promises 3 and 4 and each parcel's figures are then mapped over the tracks in the same way.
`python benchmarks/checker.py DIR --robots 9600 --tasks 12800 --seconds 400`, 393 million views, on 8-core VMs:

| | judged and reported in | the main process's memory |
| --- | --- | --- |
| 1aefbd7 | 107 s | 10.3 GB |
| packed, 8 workers | **27 s** | 5.9 GB |

The tracks are all in memory, at 14 bytes a view, so a machine with 32 GB can judge about two billion. Beyond that they would have to
be mapped from files.

`benchmarks/checker.py` has since been deleted. Commit 13cb8e3 has it.
