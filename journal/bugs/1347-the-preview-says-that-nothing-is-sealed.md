# 1347. The preview of a write-off says that nothing is sealed

## How it showed
The tester of the operator's tools wrote off the one station that had kept its disk. The command said "seals no ledger", and the tasks were lost.

## Cause
For a ledger that nobody knew, the preview counted stations, though an empty disk is no witness.

## Fix
It goes by the rule of [1349](1349-a-ledger-begins-again-in-silence.md): such a ledger goes on only if one of the members that are left has a ledger of its own.

## Test
`test_the_preview_names_the_ledgers` in `tests/ledger/test_only_copy_written_off.py`.

## Cost
Nothing, since the census already had those facts.
