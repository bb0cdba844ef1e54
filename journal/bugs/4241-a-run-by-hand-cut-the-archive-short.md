# 4241. A run by hand cut the archive short

## How it showed
It was found by the tester of the operator's tools. One `skerry archive --once` cut an archive of 365 days to 120.

## Cause
`--keep-days` was not stored, and had a default.

## Fix
The file keeps the period that it was last given.

## Test
`tests/archive/test_true_figures.py`, under this number.

## Cost
An archive that 0.5.0 has kept learns its period only at its first run with `--keep-days`.
