# 361. A row of the earlier release was taken for proof that its parcel never left

## How it showed
The tester of the operator's tools found it, on real processes. Under 17072dd a station handed a parcel over while its mirrors were stopped. The site was upgraded, and that station got a new disk.
The task read `waiting`, and could be cancelled or end `no_robot`, though a robot had the parcel.

## Cause
On a real site, a row now names its carrier before the loading. So the station and its mirrors took a row with no carrier to mean that the parcel was on the belt. The earlier release kept no such rule.

## Fix
A row says whether that rule holds for it (`names_carrier_first`), and the rows of the earlier release don't. For those the belt's own record decides, and a mirror asks as it does in an emulated run.

## Test
The first two tests of `tests/induct/test_earlier_release.py`, which were seen to fail without the fix. In the tester's script the task reads `picked_up`, the cancel gets 409, and the outcome is true.

## Cost
One byte a row. While the station of such an old task is down, a robot in false hands can get a permit for its parcel, as under the earlier release (83).

## What was tried and failed
Nothing.

## Attempt to break it
A tester only read the fix, and found nothing.
