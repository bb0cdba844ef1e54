# 1650. After a parcel had fallen off, the next ones ended `unconfirmed`

## How it showed
The tester of the transfer fixes let a parcel fall off a vehicle with no load sensor. Its chute's counter went on waiting for it, and could not tell of the next two.

## Cause
The wait of [1640](1640-a-counter-missed-its-first-minute.md) did not cover that minute.

## Fix
A counter also says that it can't tell while another drop is due.

## Test
`test_it_also_waits_while_the_counter_looks_for_a_parcel_that_has_fallen_off`.

## Cost
Carriers with neither a sensor nor `trust_lifts` wait for about 70 s after a fall, and ask for a permit only once the parcel before theirs has been counted.

## What was tried and failed
Nothing failed.
