# 154. The last wrong answers of write-offs

**Bug 663.** An owner on an empty disk asks whether all its mirrors are written off, and a plan forgets the stations that it removes.

| option | verdict |
| --- | --- |
| Keep the removed stations' hosts in the plan | Exact, but plans that are signed already lack them. |
| Say `lost` once as many are written off as a ledger has mirrors | Every station that replaces two of three would say it. |
| Put the removed back into the ring, each on a host of its own | Chosen. It is exact unless hosts were shared. The plan records that, and then any removed station counts. |

It is asked of today's stations and of those as old as the owner, since the ledger may never have moved.

**The preview of a write-off** said "seals no ledger" where a majority was left, but too few of those had their disks.
The census now carries each member's status, and the preview asks the proposer's own question of them. An empty disk shows only once it has promised, so the preview assumes that promise.
A status is large, so a message carries one, and the asker goes on with the rest.
