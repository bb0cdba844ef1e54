# 1060. An `unconfirmed` task named a chute that never had a permit

## How it showed
It was seen while the causes of bug 664 were traced. A mirror sends a carrier on just as its first chute gets a permit, and that chute then loses its disk.

## Cause
An outcome should name the chute in which a person has to look. It named the carrier's latest heading.

## Fix
If a task ends `unconfirmed` while only another chute holds a permit, the outcome names that one.

## Test
`tests/induct/test_a_doubt_names_its_chute.py`.

## Cost
None: the heading goes with the outcome's commit.

## What was tried and failed
Nothing failed.
