# 1224. season.toml broke promise 8

## How it showed
The simulated seeds 13601 to 13603 each had a carrier that waited at one chute while another was open. Bug 971 was one of five causes.

## Cause
Carriers asked the way, and waited, right beside the full chute, so a crowd formed. [370](../370-crowds-at-full-chutes.md) has the causes and each change's gain.

## Fix
They ask and wait at a chute that is 20 m off, tell each other of a full line, and drive round the chutes that they have left. The fix comes from [the work that CI refused](../470-taking-over-refused-work.md).

## Test
`tests/sim/test_crowds_at_chutes.py`.

## Cost
About 2% of the deliveries on a strip of Hallbrook whose chutes keep filling.
