# 1341. One bad link gets a working station retired

## How it showed

The tester of the operator's tools found it. With only the link between two of six stations cut, one of them retired or evacuated the other, which was saving and delivering.

## Cause

A step with no undo is to fail safe, and is refused if the station answers. Only the hearing of the station that was asked counted.

## Fix

That station also pings by way of others, four at a time: any in service for a retirement, and the ledger's other mirrors for an evacuation. A relayed reply counts as a sign of life.

## Test

`tests/induct/test_relayed_pings.py`.

## Cost

Up to 16 more datagrams every 0.1 s, for the two seconds of such a request. A station that reaches too few mirrors to commit, but does reach one, has to be switched off before it can be evacuated.

## What was tried and failed

Nothing.
