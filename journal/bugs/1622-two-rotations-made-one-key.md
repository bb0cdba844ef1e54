# 1622. A rotation made the very key of a rival

## How it showed
The tester of the plan's fixes ran `keys rotate --now` while robots held a rival of the next version, made in the same way. The site got the rival's key, which was the stolen one.

## Cause
A key's id came from the version, the holders and the urgency alone.

## Fix
It also comes from the plans that are replaced. Two rotations of one and the same plan still give one key, as a repeated command needs.

## Test
`test_rivals_that_each_end_the_radio_key_get_different_ones`, which fails without the fix.

## Cost
None.
