# 1199. A lone mirror withholds a final outcome

## How it showed

The tester of the clients found it. A mirror with too few peers answered 503 for a cancelled attempt 2, once attempt 1 had been pruned.

## Cause

It may do without a quorum only if its list of earlier attempts is whole, and it counted only rows.

## Fix

A tombstone accounts for an attempt too. One that has left no trace still needs a quorum.

## Test

`tests/induct/test_lone_mirror.py`.

## Cost

A read of a final outcome by its attempt looks up one tombstone for each pruned attempt below it.

## What was tried and failed

Nothing.
