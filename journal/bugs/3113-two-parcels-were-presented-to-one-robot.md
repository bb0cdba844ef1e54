# 3113. Two parcels were presented to one robot

## How it showed
Fuzz seed 100000040 got another history when rebalancing changed. A robot's pick failed for a minute, and the robot restarted meanwhile from a backup. Its station then ordered it to pick a second parcel, and that pick failed too.
The station gave the second task up as `unconfirmed`. When the vehicle at last lifted, it got the first parcel, and took it to the second one's chute. That broke promises 2 and 8, and the first task read `delivered` in another chute.

## Cause
A belt that tells vehicles apart stays clear while it presents a parcel. The station kept a robot from a second loading only for the 4 s in which the first order could be on its way. After that it relied on the robot to refuse, but this one had forgotten.
The Modbus driver presents one parcel at a time, so it was not affected.

## Fix
At a belt with several berths, when a loading is given up while its vehicle may still be in that pick, the station also gives up each loading for which that vehicle has yet to come back (`induct/loading/loadings.py`). Those parcels are then no longer presented to it.

## What failed
The first fix gave a robot no parcel while another loading of its own was in doubt (6809c7a9). That closes the gap altogether, but two stories failed. A robot whose order had been lost stood idle until that parcel was given up, and a vehicle that ignores its picks was not named in time.
The second gave those loadings up at any belt (ac372308). That failed the story of bug 237, in which the one berth's first parcel is still delivered.

## Test
That seed, in `test_a_fixed_sample_passes_and_reaches_the_rare_paths`. It has no story of its own.

## Cost
The other parcel's task ends `unconfirmed` or `no_robot`, although its robot might have come back for it.

## What is left
The second task ends about a second after the first, or later if its ledger can't commit. A pick that finishes in between can still get the wrong parcel.
So can any such pick at a belt with one berth whose driver stays clear while it presents a parcel.
