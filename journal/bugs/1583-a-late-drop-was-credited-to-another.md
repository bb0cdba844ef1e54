# 1583. A late drop was credited to another parcel

## How it showed
The tester of the transfers paused a vehicle in its drop for 75 s, and released it while another's lift was stuck. That other parcel read `delivered`, and was still aboard.

## Cause
The first fix of [1534](1534-a-busy-chute-blinded-its-counter.md) left overdue drops out when it judged a count. Time is no evidence that a vehicle won't drop.

## Fix
That is undone. Only a vehicle's word that it has made its drop ends the wait.

## Test
A row of `test_a_count_is_credited_only_to_the_one_parcel_that_can_have_caused_it`, which had demanded the opposite.

## Cost
See 1534.
