# Sort plans, and a chute's button

**Sort plans are the client's.** A task carries its chutes, so stations agree on nothing. The reader takes the layouts that spreadsheets produce, but guesses nothing that could misroute a parcel:
it refuses a bare chute number, which may be the hub's own numbering, a row with more cells than the header, and a heading that only resembles `overflow` or `requires`.
On a redirect, a plan's requirements are added to the task's. Replacing them would have put an oversize parcel on a small robot.

| destinations | file | CPU to read it | CPU of a whole `skerry submit` |
| --- | --- | --- | --- |
| 100 | 4 kB | 0.006 s | 0.41 s |
| 10,000 | 0.4 MB | 0.21 s | 0.56 s |
| 100,000 | 4.2 MB | 1.3 s | 1.75 s |

These are single runs on a busy machine. 17 MB took 5.7 s, so the limit went from 20 MB to 5. With the largest plan in memory, 100 submissions on a real site took a median of 24.2 ms, against 24.0 ms for plain ones made in turn with them.

**A button is a file on the eject station's machine.** An API route for "full" would need a replicated state beside the drain, and would fail just when the wire is cut. A file needs no network, outlasts a restart, and can be an input pin's value.
`skerry full` refuses on a machine where that station has never run, since it would otherwise succeed and do nothing.

**A pending drain is 202,** and the command then ends with 3. The drain is saved, but nobody should reach into the chute yet.

**A full chute is a problem in `skerry status`, and a drained one is not,** since only the first waits for somebody. Both are named.

**Old clients.** The commands of 2a90ffed submitted, redirected, read, cancelled, drained a robot and showed the status on such a site, since `eject` stays one name in every answer.
