# 4022. `layout` and `size` assumed two berths

## How it showed
It was found by the tester who ran a shift by the manual. `skerry layout` gave 1,030 parcels an hour for a belt whose default site has one berth, and 540.

## Cause
Each command had a default of its own.

## Fix
Both take the site's default from `Equipment`. The manual says what else `size` assumes.

## Test
`tests/layout/test_command.py`, under this number.

## Cost
A script that relied on two berths has to give `--berths 2`.
