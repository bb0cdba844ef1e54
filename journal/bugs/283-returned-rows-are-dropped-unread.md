# 283. Rows that written-off stations gave back were answered, and not taken

## How it showed
A ledger's sequencer got a new disk, and the messages that spread service states to it were lost for a while. It was asked to retire a station. Then the written-off stations returned, and a task that they had saved and cancelled read 404 for good.

## Cause
The answers to a retirement's questions say who is retired, but not who is written off (bug 143). The sequencer took nothing from stations that it thought merely retired, and yet acknowledged their batches, which they then dropped.

## Fix
A damaged ledger answers no batch until it knows that the sender is written off.

## Test
`test_rows_are_offered_until_the_sequencer_has_heard_of_the_write_off` in `tests/ledger/test_salvage.py`, which fails without the fix.

## Cost
A station that is merely retired, and is left running, offers a damaged ledger one batch twice a second for as long as it runs.

## What was tried and failed
Nothing. A sequencer that had heard of no retirement at all did not show the bug.

## Attempt to break it
On nine stations, four that were written off had all their batches answered. One that was merely retired later went on offering its rows to the damaged ledgers, as `docs/ledger.md` says.
