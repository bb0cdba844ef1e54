# 386. A station that is left on 17072dd keeps that release's bugs (open)

## How it showed
In the script of [362](362-two-releases-on-one-site.md), after its fix. Five upgraded stations drain a robot. The sixth, not yet upgraded, answers 200 to the undoing. Once it is upgraded, all six have the robot drained.

## Cause
That release saves a drain on one disk ([23](23-a-drain-is-saved-by-a-quorum.md)), and answers reads with no quorum ([28](28-answers-go-back.md)). It does the same behind a cut on a site with no upgrade.

## Fix
None is possible in this release. It can't change what the old process answers. Nor can it keep that answer afterwards: the old station notes only a count, so all six disks are the same whether the undoing came before the drain or after it.
The runbook says to stop every node before any is started.

## Test
`test_an_undoing_that_it_acknowledged_by_itself_outranks_an_earlier_drain` in `tests/induct/test_earlier_release.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Keeping the releases apart (362) was not enough. The upgraded stations could refuse drains while they hear another format, but an idle or cut-off station of that release is as silent as a dead one. That was not built.

## Since version 0.3.0
It is withdrawn, together with the protocols of that release: see [135](../135-one-migration.md).
