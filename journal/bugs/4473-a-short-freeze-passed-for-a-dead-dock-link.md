# 4473. A short freeze passed for a dead dock link

## Who found it
The tester of chutes.

## How it showed
An idle chute's station was frozen for 11 s as a carrier came. It then got that carrier's complaint, and counted as full for two minutes. Status said to mend its dock link, and a later parcel ended `chute_full`.

## Cause
The station noticed only pauses of over 20 s, and a carrier complains after 10 s.

## Fix
An idle station wakes every 10 s, so any gap of over 10.5 s now counts as a pause. It also looks for such a gap before it acts on a complaint, which may have waited in its socket.

## Test
`test_a_chute_that_was_only_frozen_is_not_blamed_when_it_goes_on` in tests/induct/test_chutes_with_faults.py, which was seen to fail without the fix.

## Cost
An idle station that wakes half a second late ignores complaints for a minute. A freeze that draws a complaint within a gap of 10.5 s still brings a rest, but since the fix of 4471 a first rest ends no parcel.

## What else was weighed
Waking more often would show every freeze, but would cost every idle station work.
