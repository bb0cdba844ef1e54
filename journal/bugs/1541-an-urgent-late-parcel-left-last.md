# 1541. An urgent parcel that came a little late left last

## How it showed
The tester of the fixes let a parcel of priority 9 reach its belt 15 s after its submission. It was tried once, and then left after ten of priority 0.

## Cause
The first fix of [1512](1512-late-parcels-stopped-a-belt.md) kept it at the back for a whole round.

## Fix
It now waits for one pickup, and for up to four if it is lacked again or others are as urgent.

## Test
`test_an_urgent_parcel_that_comes_late_does_not_wait_for_the_whole_belt`, which fails without the fix.

## Cost
A parcel that never comes costs its belt a try of 4 s after every four pickups, until it is given up.
