# 2003. A stand gave a diverted or cancelled parcel to the next pick

## How it showed
On real processes, A, B and C stood on a first-in, first-out stand with no controller, and A was diverted or cancelled. The next pick began 0.1 s after A's outcome. A went down B's chute and B down C's, and C read `delivered` while it was still on the stand.

## Cause
The belt counted a diversion as made at once, though a stand does nothing. The manual asked a person to take the parcel off, and left them no time.

## Fix
The stand [stops until a person has named its head](../2140-a-blind-stand-stops.md).

## Test
`tests/induct/test_blind_stand.py`, which checks each pick against the parcel that is really first.

## Cost
Each cancel or diversion at such a stand needs a person's word.

## What was tried and failed
The script that found it has an attendant who only takes the parcel off, and expects all tasks to end within 180 s. No right fix can pass that, since nothing tells Skerry that the parcel is gone. Its copy has the attendant also name the head, and keeps every check.
