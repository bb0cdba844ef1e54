# 79. A site's only station, restored whole from a backup, hands a parcel over again (partly open)

## How it showed
It is what is left of [bug 18](18-a-second-pickup-from-an-old-belt-file.md), and was found by going through the files that can come back old.

## Cause
With one induct station and the stand-in belt, the ledger and the belt's list are two files on one machine. If both come back from before a loading, the station is in exactly the state that it was in then.

## Fix
At its start a lone station asks every vehicle which holds it has used (`RollCall`). A loading's hold is named after its task and robot, so the answers show which parcels of its list have gone.
Such a loading is in doubt with that robot. It ends `delivered` if the parcel then reaches its chute, and otherwise `unconfirmed`. Nor does a vehicle ever lift a parcel that it remembers having picked.

The bug is left where the carrier doesn't answer within 0.25 s, has lost its record or has made 64 transfers since, and where the ledger is old and the belt's file doesn't list the parcel.
No complete fix is possible. Take two histories with the same backup. In one the power fails just after it, with the parcel on the belt. In the other the parcel is carried, and the backup is restored.
The station has the same files in both, and has to load the parcel in the first. So some other node must tell it that it is in the second. That can only be a robot or an eject station,
and the promises let any number of those be off or lose their disks. A site on one computer restores them all with the same backup. Then every node is in the same state in both histories.

A second induct station on another computer prevents it, and so does a belt with a scanner.

## Test
`test_a_lone_station_whose_whole_state_is_restored_orders_no_second_pickup` in `tests/runtime/test_transfers.py`, and the test after it. They fail without the fix. With the carrier off, the first is expected to fail.

## Cost
Two new signals. A lone station with parcels on its belt starts up to 0.25 s later. A captured robot can then claim those that it has been asked to load, whose tasks end `unconfirmed`, as it could by agreeing to load them.

## What was tried and failed
A vehicle that simply refused a parcel that it had picked before blocked the belt, since the station offered it for ever.
Waiting for every robot at each start would leave the belt standing for as long as any one of them is off. Having the parcel's eject station record each loading first is untried. It would narrow the bug to where that station's disk goes back too.
But no parcel could be loaded while its chute is out of reach, and since a backup may be of any age, the chute would need a rule for what it has had to forget.

## Attempt to break it
A captured robot could claim parcels that it had never been offered: see [233](233-a-false-answer-to-the-roll-call.md).
A tester found one more case, on real processes: the station's disk is full as the carrier's `Held` shows the earlier pickup, the carrier is switched off, and the station is restarted with room. The pickup had been noted only in memory, so it is ordered again. No fix was tried.

## Since version 0.3.0
A site of one induct station is now made only with `--accept single-copy`. What is left is a limit, and no longer an open bug: see [136](../136-small-sites-are-safe-by-default.md).
