# 151. What can still be untrue

The aim was that, under default settings and with at most two failures at once, no known issue loses a task, gives a second pickup or says something false.
This goes through [the known issues](../docs/known-issues.md) that come nearest to that.

| case | verdict |
| --- | --- |
| `unconfirmed` for a parcel on its belt or in its chute (once bugs 382, 417 and 511) | The word is true. With no sensor, a node holds the same bytes whether the lift was made or not, so any firmer answer is false in one of the two. |
| `no_robot`, "not heard" and a mirror's 503 (240, 33 and 275) | Each is true. Silence has two causes that look alike. |
| 390, 660 and 661 | `unconfirmed` is true there too, but could say more. So they stay open. |
| A single copy that is restored | It loses tasks, and can order a second pickup. The station is bit for bit as it was at the backup, when it had to serve. It is no longer a default ([136](136-small-sites-are-safe-by-default.md)). |
| A restore in the middle of a growth | Until the ledger has moved, the site has the disks of the small site, and its bound. `plan apply` says when that is over. |
| A sealed ledger | A seal needs half of a ledger's replicas gone, and `--accept-loss`. Each case that can answer wrongly needs a lost disk besides ([100](100-one-side-decides.md)). Bug 662 is one, and could be mended: the belt would have to remember a diversion. A reviewer also found a lasting 404 from an owner with an empty disk whose five mirrors were all written off. It now says `lost`, unless they have been removed from the plan (bug 663), and takes nothing back from them. |
| A bare repeat after 262,144 further tasks | Finite storage must forget some barcode ([105](105-tombstones.md)). `scanned_at` closes it. |
| 210 and 542 | A node whose host has stopped its clock names a dead claimant for up to a lease. That breaks promise 5, and no task's outcome depends on it. No node that hears nobody can know that its clock stood still. 542 has a local mend, which is not built. |

The tests of the first two rows used to be marked as expected failures. They now assert the honest answer.
