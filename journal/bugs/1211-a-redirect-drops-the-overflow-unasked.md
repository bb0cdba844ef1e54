# 1211. The console's redirect dropped a destination and an overflow unasked

## How it showed
The tester of the console found it in a browser. The parcel's history also said that it had been saved for its new chute.

## Cause
A redirect replaces the whole route, and a task keeps no earlier one.

## Fix
The page says what will be lost, and asks. The history no longer names a chute for the save.

## Test
`test_a_redirect_asks_before_it_drops_an_overflow`, in Chromium on a site of real processes. It fails without the fix.

## Cost
One click.
