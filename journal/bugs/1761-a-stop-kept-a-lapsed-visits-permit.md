# 1761. An orderly stop kept the permit of a visit that had lapsed

## How it showed
The tester of the promises paused a carrier whose chute had asked for a permit, and stopped that chute with SIGTERM ten seconds later. The carrier stayed though its other chute was free, as in [1149](1149-an-orderly-restart-kept-a-permit.md).

## Cause
The stop released only the permits of the robots that were at the dock. One that had been recorded as unused earlier was on the disk alone. Each release was also sent just once, so a loss or a challenge undid it.

## Fix
The stop releases whatever the receipt store has as unused, of any incarnation. After SIGTERM it repeats that for 0.7 s, and answers challenges meanwhile.

A station whose release reaches no replica is a holder until it runs again ([1800](1800-a-chute-that-stops-unheard-keeps-its-permit.md)). In 300 random stops with delays of up to 8 s and up to 10% of loss, that happened 3 times. Each time the ledger's only replica had restarted during the stop, on the slowest wire. No parcel went down two chutes.

## Test
`test_and_one_whose_visit_had_lapsed_before_the_stop` and `test_and_one_whose_first_release_is_lost` in `tests/induct/test_changing_chutes.py`.

## Cost
An eject station that has left a permit unused in about the last hour takes up to a second longer to stop.

## What was tried and failed
Nothing failed.
