# 483. Two applies of one edit signed two plans of one version

## How it showed
The tester who played the operator found it, on real processes. Two copies of `site.toml` had two lines in different orders. The slower command wrote its own bytes to `site.plan`, and offered them to the stations.

## Cause
A plan's identity ignores the order of tables, and its bytes don't. The command took a chosen plan of its own identity for its own, and went on with its own bytes. So it did if a later plan had already replaced that one.

## Fix
A command only ever publishes the plan that the stations chose. It marks `site.toml` as agreeing with its own edit, so the file counts as stale if the chosen plan has later ones.

## Test
`test_two_commands_that_make_one_edit_in_other_bytes_sign_one_plan` in `tests/admin/test_commands.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.
