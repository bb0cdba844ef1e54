# 4261. One fast clock of two emptied a report

## How it showed
It was found by the tester of defaults and records. One of two stations was an hour fast. The other's deliveries were filed an hour ahead, and their period's report said 0 and `complete`.

## Cause
The fix of 4014 took the later of the middle two clocks.

## Fix
At first the archive's own clock decided between the middle two, which left [4474](4474-the-archives-clock-was-a-stations-too.md). That has the fix.

## Test
That of 4474.

## Cost
None.
