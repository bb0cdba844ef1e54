# 116. One robot's key made another robot's delivered parcel read `carrier_lost`

## How it showed
On the fake site, an eject station crashed in the act of taking a parcel. A second robot had said `Arrived` with the same label, just before or just after. The parcel was in the chute, and its task ended `carrier_lost`, even when its carrier reported the drop.

## Cause
The eject station noted what any robot's visit showed, before a ledger had said whose parcel it was. A visit that was turned away marked all earlier requests of that incarnation as unused, and the carrier's was one of them.
And a claim to have the parcel aboard did the same for all earlier incarnations. Since [bug 19](19-a-robot-keeps-a-refused-parcel.md), such a note also outweighed the carrier's report.

## Fix
A visit is not noted as unused while an earlier one with the same label goes on or is in doubt. The claim to have a parcel aboard is stored with its robot, and counts only if that is the carrier, which `Void` now names. It never counts against a report of a drop.

## Test
The two tests of bug 116 in `tests/induct/test_false_robot.py`. All three cases read `carrier_lost` without the fix.

## Cost
One more field in `Void`, and one in a receipt entry. Older entries still load. A false claim can displace the carrier's true one, which makes a `carrier_lost` into an `unconfirmed`.

## What was tried and failed
Nothing else was tried. Where the ledger knows no carrier, any robot's claim still counts. With the stand-in belts it always knows one.

## Attempt to break it
In 151 random runs on the fake site, a second robot said `Arrived`, `Dropped` and `Rejected` about a parcel in the chute, while either station crashed, with its disk kept or emptied. Each task ended `delivered` or `unconfirmed`.
