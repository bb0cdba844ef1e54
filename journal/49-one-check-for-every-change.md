# One check for every change

**The problem.** An audit played an operator who was cut off, out of date or not alone, on sites of real processes.

| the operator | before | now |
| --- | --- | --- |
| removes four of six induct stations that work beyond a cut | exit 0; their acknowledged tasks end as 404 | exit 1; every task is kept |
| revokes a robot and reaches nobody | exit 0; the robot works on | exit 1; the folder is unchanged |
| applies from a copy of the folder that is a day old | exit 0; a revoked token works again, and a loaded robot loses its name | exit 1, with the remedy |
| applies at the same instant as another | two plans of one version are signed and sent, in 30 rounds of 30 | one exits with 0 and the other with 1, in 12 of 12 |

There were two causes. Each command had its own checks, or none. And any signed plan with a higher version was final as soon as it
existed, although its maker might have seen neither the site nor the plan that it replaced.

**One path.** `cli/change.py` is now the only way to a new plan, and `site/preflight.py` its only check. `--force` is gone: it accepted
whatever was wrong, also what had gone wrong since its user last looked. Each objection names one risk, with its node, for `--accept`.

**Rival plans.** These options were weighed on paper; only the last was built.

1. *Let the higher hash win.* It needs no vote, but the loser's command may already have reported a revocation, and two sides may have given
   one name to two stations. No merge can mend the second.
2. *A lock at the stations, with a timeout.* It needs clocks, and an operator who is paused past the timeout still releases a rival.
3. *Each station reserves a version for one plan's hash.* Two commands can split the votes, and after an abandoned one nobody knows whether its
   plan was released. Either needs a flag by which the operator guesses.
4. *Single-decree Paxos, with the plan in the ballot.* The next command finds an abandoned plan and completes it. It costs two more
   exchanges, and two entries on each induct station's disk. The plan inside a ballot has no signature, so overhearing it releases nothing.

A majority is no obstacle to a working site, which needs as many to save a task. Where most stations are dead, the operator names each as off,
and those that answer vote. That statement and `site-stopped` can be false, so rival plans remain possible, and `apply` can still join them.
So can a lost disk make them, on a site with an odd number of induct stations ([limits](3104-the-plan-in-full.md#limits)). Quorums that always share
two stations would prevent that, but a site of three could then revoke no robot without a flag while one station is dead.

**Old folders.** A three-way merge of drafts would have to guess when both sides have added `robot-1`. So a stale draft is refused, and
`plan pull` writes the stations' plan back into the folder. The draft's origin is kept in `site.toml` itself, since operators are told to copy
`site.plan` about. It is a hash of the draft's contents, not a version, so that `keys rotate` makes nobody's draft stale.

**A new site** must stay easy to edit, but silence doesn't tell it from a cut. A mark in the folder would be missing from a folder whose first
command after the start is the cut-off one. So the command looks: all stations' addresses are free on this machine, and none has a disk.

**The fuzzer** runs the commands' own survey, check and vote (`fuzz/plan_commands.py`) in two of five cases whose site changes. With the vote, the
test for a stale draft, the majority or the list of revocations taken out, it fails (`tests/fuzz/test_site_changes.py`).

Seeds 9,500,000 to 9,505,999 had 1,211 such cases, and none failed. They had 1,050 cuts, 1,036 old folders and 1,376 pairs of commands. 2,646 commands
were done, 1,718 refused as stale, 1,419 for want of a majority, and 343 for reaching nobody; 146 completed another's abandoned plan.
Seeds 9,400,000 to 9,405,999, with plans adopted in place and retirements that need a quorum, had 1,274, of which two failed. 9404102 fails with no
change of the site too. In 9402396 five stations share three hosts, so a new ledger waits for all of them, where the checker allows one to be silent.
These operators never say `off` or `site-stopped`, and read no ledger before a removal; tests of real processes cover those.

**Wrong guesses.** The fuzzer's operator first told the checker of a retirement when it asked for one. The checker takes that for the deed, and
saw needless 503s where the stations had refused. It then took a 503 for a refusal, and so did the real command, but a station whose disk
was failing had retired the other all the same. The command now says that it doesn't know. I had also dropped the objection to a change while a
station is silent, as plans no longer restart stations. A new address or radio setting still does, so it came back for those.
