# 2732. A plan took a scanner's data sheet and ignored it

## How it showed
`skerry plan apply` accepted `[equipment.scanner]` without `[equipment.traffic]`, and listed every key that it would set. Such a site has no pilots, so its vehicles could touch. It also accepted an `order_s` whose times were in the wrong order, which shortens a pilot's waits.

## Cause
Only scenarios were checked for these two mistakes.

## Fix
A plan with either is refused, with the remedy.

## Test
`tests/admin/test_changing_rights.py` makes both mistakes.

## Cost
There is none.
