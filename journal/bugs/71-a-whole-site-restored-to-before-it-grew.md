# 71. A grown site's first stations and most of its eject stations all go back to before the growth (partly fixed)

## How it showed
It is what is left of [bug 4](04-a-grown-site-with-old-plan-files.md). A site grew from one host. Its first induct station and its eject station were restored with their old plan files while the newer stations were off, and a saved task read 404.

## Cause
Every node that answers is just as it was before the growth.

## Fix
The station also answered 404 for a moment while the added stations, or one eject station of three, were running with the newer plan: it had its majority before their word came.
So on one or two hosts a station now listens for 0.75 s as it starts. Its ledgers recover meanwhile, but answer nothing. Stations that have missed it greet it twice a second. After a stop of under 7 s they may not have missed it yet.

If no such station runs, no fix is possible in the nodes. Take two histories that are the same until the backups are made.

1. The power fails, and the site never grows. The first stations and most eject stations start again, and the other nodes stay off.
2. The site grows and saves a task. The same nodes start from the backups, and the others are off.

Each running node has the same disk and plan file in both, and gets the same messages. Its clock says only that time has passed, as it does in a long power cut. So it gives the same answer.
In the first history that has to be 404 or a new task, or a small site would never come back from a power cut. In the second that is wrong.

Waiting for all eject stations, or for robots, only moves the case to where those are restored too, and lets any one dead node stop the site. Only something that was not restored can tell the histories apart:
the newest `site.plan`, or clients whose [API tokens were changed](../../docs/changes.md#change-the-keys) after the growth.

## Test
`test_a_whole_site_that_is_restored_to_before_it_grew_gives_no_wrong_answer` in `tests/site_plan/test_grown_sites.py`, which is expected to fail. The test before it fails without the 0.75 s.

## Cost
On one or two hosts, each start of an induct station takes 0.75 s at least.

## What was tried and failed
Listening before the recovery made a start on a lossy wire take over 2 s. About 2 such starts in 100 do so with no listening at all.
A majority of the eject stations as witnesses, in bug 4, which leaves this case. An operator's confirmation at every start would shut it out, but then no small site would restart by itself. That was not built.

## With an emptied eject station (fixed)
Fuzz seeds 240 and 300026787 restored the first induct station while the only eject station came back with an empty disk and its first plan file. A saved task then read 404, and a delivered one `picked_up`.
Seed 240 is in the fixed sample of `tests/fuzz/test_backup_operator.py`. For a while it was judged apart, as an expected failure, though the test was right. That has been undone.

**Fix.** The argument above doesn't cover this case, since an eject station can tell that its disk is empty. Such a disk gets a mark with its label, and the station's pings tell of the mark.
It is no witness, of the site's size or of its API tokens, until an induct station has vouched for its plan. A disk of an earlier release has no mark, and so counts as before.
A station vouches once it has recovered its ledger. It also does if nobody knows of its ledger, and then founds that only when most eject stations have dropped their marks. So a power cut in a site's first seconds needs no operator.

**What is left.** If the first induct stations are emptied too, and have their first plan file, the site is just as at its first start, and the argument above holds. So it does if they are emptied and the eject stations are restored.
Likewise an emptied station vouches if the restored ones' backups are from before it first ran.

**Tests.** The four before the expected failure in `tests/site_plan/test_grown_sites.py`. The first and third fail without the fix.
A test in `tests/runtime/test_revoked_tokens.py` had let empty disks stand for old ones, and now runs the site first to make those.

**Cost.** A small site needs `confirm-plan`, once, if half of its eject stations got new disks or were added while no induct station served. That included a stopped site that got its second chute, and was [bug 373](373-a-small-site-waits-for-ever.md), which has narrowed this cost.
The checker excuses a 503 during that wait, and `tests/checker/test_undeliverable.py` holds it to no more. At first it took a mirror that was waiting too for one that served, as seed 730357 showed with no late copies. A first start on one or two hosts takes one more round trip and one sync at the eject stations.

The new messages changed the history of seed 298, which alone of 100 had caught a planted bug that revives a token. The fuzzer's operator now tries to bring back every token that it revokes, and 11 of the same 100 seeds catch it.

## Attempt to break it
A tester ran about 45 real sites against the fixes of 71, 262, 263 and 285. That found bugs 373 to 376. The fix of 285 held, and the race of 262 could not be hit even without its fix.

## Since version 0.3.0
A growth now replaces every API token, so the restored site answers 401. What is left is a limit, and no longer an open bug: see [136](../136-small-sites-are-safe-by-default.md).
