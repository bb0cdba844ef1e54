# Recording a run
**Problem.** Promises 3 to 5 are about every node's view at every instant, so every change is recorded: 100 million at six halls. Nodes
are killed with SIGKILL, and a record that dies in a buffer would show as a disagreement that never was.

| way to record a view | cost a call | survives SIGKILL |
| --- | --- | --- |
| buffer, and flush after each step | not measured | no: a step that is killed has already sent its frames |
| one `write` each | 0.97 µs | yes |
| **a store into a mapped window of 21 kB** | **0.65 µs** | yes |

(A million calls each, CPU time, with the clock read and the window's sliding included.) I had guessed that the mapping would win by
five times. It wins by a third, since most of either is Python. It stays because counters need it anyway (0.26 µs, and they too
outlive a kill), and a system call is far dearer in some sandboxes than here. A row's last byte is stored last and marks it as whole:
a time of zero can't do that, because virtual time starts there.

Views are recorded by lot, not by barcode, since a robot never learns the barcode of a parcel that it doesn't carry. Three minutes
of Hallbrook take 52 MB. What `skerry compare` needs of that takes 140 kB, and is kept apart.

A crash is wiped into the views twice, at `down` and again when the next life makes its recorder. The harness and the dying process
both stamp their own events, so a last view can bear a later time than the `down`.
