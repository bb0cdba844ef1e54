# 491. One station that lacked a new token ended the whole hub's `outcomes()`

## How it showed
A tester suspected it from reading the code, and the test below showed it with scripted stations.

## Cause
Any 401 ended the stream, though a station that is cut from the wire has yet to hear of a new token.

## Fix
After a 401 the stream asks every station. If no fewer accept the token than refuse it, that station counts as down, and holds back only its own outcomes.

## Test
`test_one_station_that_lacks_a_new_token_holds_back_only_its_own_outcomes` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix.

## Cost
A stream whose token has been revoked waits, and raises nothing, for as long as half of the stations that answer lack that plan. It gets nothing from the others.

## What was tried and failed
Nothing.
