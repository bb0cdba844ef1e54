# 1350. Rival plans that both add LIF tracks could not be joined

## How it showed
The tester of the operator's tools added a side track in each of two copies of a stopped site's folder. The stations started on rival plans, and every `apply --accept rival-plans` was refused, so the site stayed stopped.

## Cause
A plan had to keep the cells of every plan that it replaces. The rivals had given the same numbers to different places, so no plan could.

## Fix
The successor of rivals keeps the cells of one of them. A node that held another restarts when it gets the plan, so it uses no cell in its old meaning. A robot first drives off such a cell, as it does from an aisle that is closed.
A station on such a cell has to be removed, since saved tasks rely on where it stands.

Two things can name a wrong place afterwards: the `last_seen` of such a removed station's old tasks, and the position of a bench vehicle that was switched off on such a cell. A real vehicle reports its position in metres.

## Test
The last two tests of `tests/lif/test_sites.py`.

## Cost
One restart of each node that held the other plan.

## What was tried and failed
Nothing.
