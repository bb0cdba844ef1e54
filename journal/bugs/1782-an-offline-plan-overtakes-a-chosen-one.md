# 1782. An offline plan overtakes a chosen one

## How it showed
The plan's fixer found it by reading, and the ledger's fixer showed it on the tests' site. A command stops after the vote on a revocation. An eject station starts with a plan that was signed under `--accept site-stopped`, and the next command builds on that one.
The revocation never takes effect. If the first command goes on, it says that no station runs its plan, and exits with 3.

## Cause
The offline plan follows the running one, so it is no rival. It has the version of the accepted plan, which then counts as settled.

## Fix
A chosen ballot is settled only by a plan that descends from it. Otherwise it is a rival, which the next plan has to join ([4381](../4381-revocations-only-grow.md)).

## Test
`test_a_plan_that_was_signed_apart_does_not_overtake_a_chosen_one`, and `tests/admin/test_revocations_only_grow.py`.

## Cost
The next command asks for `--accept rival-plans`.
