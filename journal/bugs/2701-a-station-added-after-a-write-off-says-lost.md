# 2701. A station that is added after a write-off says `lost` (open)

## How it showed
Fuzz seed 137400111 breaks promise 6. Its five induct stations share three hosts. The operator removes induct-0 and writes it off, then adds induct-5, and adds induct-6 a second later. When induct-5 first starts, the plan has both.
Its ledger begins sealed, and it answers 503 until somebody accepts the loss. It has never had a task, and no plan has had both it and induct-0.

## Cause
`has_lost_all_witnesses` holds for every *regrouped* station once any removed station is written off, since the plan has forgotten which hosts those shared. The plan that adds induct-6 changes a site with shared hosts, and so counts induct-5 as regrouped (`inducts_regrouped` is 6).
A plan doesn't record when a station was removed. So induct-5 can't tell that induct-0 has never been its mirror. Induct-6 is not regrouped, and begins its ledger as usual.

## Fix
None has been tried. A plan could record how many belts had been named in the last version that had each removed station. A station with a higher number could then leave that one out of account. A plan of an earlier release lacks that record, and has to be doubted as now.
The present answer errs on the safe side, and a mistake in that rule would deny saved tasks.

## Test
Seed 137400111 in `tests/fuzz/test_open_seeds.py` is expected to fail.

## Cost
None, as nothing has changed.

## Why it stays
This one could be fixed, by the record above. It takes a new field in every plan and a second rule for plans that lack it, in the code that decides whether a ledger may deny a task. The present answer costs one command, at a station that has no task.
