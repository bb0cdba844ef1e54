# 75. `plan apply` misses a parcel between two lists

## How it showed
By reading, while [5](05-a-mirrors-list-omits-saved-tasks.md) was fixed. It was not seen on a running site.

## Cause
To find parcels that a removal would strand, the command listed the `waiting` tasks and then the `claimed`. A parcel whose claim lapsed in between was in neither list.

## Fix
It pages through the open tasks once, and looks at their states itself.

## Test
`tests/cli/test_plan_change.py`, which fails without the fix.

## Cost
The command may read more than one task of each station.

## What was tried and failed
Nothing failed.
