# 31. Three commands destroyed what the operator needed

## How it showed
A second `plan pull` at one version overwrote edits that it said it had kept. `keys new` in a folder without the old key wrote a file that, once copied,
stopped the station at the next plan. `plan apply` revoked the last API token with no objection.

## Cause
`pull` kept a copy only if that name was free. `keys new` and the review had no check.

## Fix
`pull` numbers its copies. `keys new` refuses unless the file has the key that the plan lists, or is told `--without-old-key`, and then says to add to the
machine's file. Revoking the last token that may submit is an objection, with the risk `no-token`.

## Test
The tests of `pull` and of the new key file in `tests/admin/test_commands.py`, and the last test of `tests/admin/test_plan_review.py`.

## Cost
One more flag, for a node whose key is lost or is not kept in the folder, and one more risk to accept.

## What was tried and failed
Nothing.

## Attempt to break it
`plan pull` and `keys new` were read, and nothing was run against them. No finding.
