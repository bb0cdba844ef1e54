# 262. Old disks said 404 once all later stations were written off

## How it showed
A grown site's first stations were restored to before the growth, and waited for the others. An operator wrote those off. A saved task then read 404, and no station said `lost`.

## Cause
The old generation had all its members, so it did not count as damaged. That the stations which could have known better were gone was not looked at.

## Fix
If a recovery has to wait for the stations that would hold a larger generation, and all of them are written off meanwhile, the members count as lost disks.

## Test
`test_they_say_lost_if_all_that_came_later_are_written_off` in `tests/ledger/test_changed_sites.py`, which fails without the fix at all four sizes.

## Cost
A site that restarts to grow, and writes off all its new stations before they have ever run, says `lost` too. It can't tell the two apart.

## What was tried and failed
Nothing failed. The proposer keeps this in memory only, so by reading, a restart between the last write-off and the recovery that follows at once would hide it.

## Attempt to break it
That restart does hide it, at all four sizes, if it comes within 10 ms of the last write-off. After 0.2 s it did at none.
A rule with no memory was thought through and not built: a generation that is smaller than the written-off stations would have made it, and whose ballot knows of no write-off. It would fit every ledger that an earlier release has shrunk by a write-off.

## Second fix
The replica now keeps on its disk whom its recovery waits for, until it knows of a later generation.

Reading showed another way to the same 404. If one of the first stations is off until the write-offs are done, no recovery ever gets as far as waiting. So the rule with no memory was built too, but only for a generation
that is older than the plan's `hosts_since`, and whose members have all restarted. That spares the ledgers which an earlier release has shrunk. A plan of that release has no `hosts_since`, so for a growth that it made, only the note on the disk helps.

**Tests.** The three after the first in `tests/ledger/test_changed_sites.py`. Two fail without the fix at every size, and the third shows that a ledger which has really shrunk raises no alarm.

**Cost.** A new field in the replica's metadata. A shrunken ledger says `lost` though it lacks nothing if it has formed no generation since the write-off under this release, and all its members then restart with a plan that changes the hosts.
That was [bug 374](374-lost-after-a-change-of-hosts.md), and is fixed.

## Attempt to break the latest fix
A tester ran about 45 real sites against the fixes of 71, 262, 263 and 285. That found bugs 373 to 376. The fix of 285 held, and the race of 262 could not be hit even without its fix.
