# 561. A gateway's own 200 passed for a drain or a retirement

## How it showed
The entry of 533 recorded it as left over. `drain` and `retire` returned, and the commands exited with 0, though no station had seen the request.

## Cause
Those answers hold only a `detail`, and any JSON with status 200 was taken for one.

## Fix
Such a success counts as no answer unless it has a station's `Skerry-Stamp` header, as a refusal already must.

## Test
`test_a_gateways_200_is_not_taken_for_a_drain_or_a_retirement` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix.

## Cost
None. A proxy already had to pass that header on.

## What was tried and failed
Nothing.
