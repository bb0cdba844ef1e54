# 179. An old deck file makes a rejected parcel read `delivered` (open)

## How it showed
In random stories on virtual time, with the shipped drivers, in three ways:

1. A drop is given up, and the robot later rejects the parcel. Within seconds it restarts on a deck file from during the drop, and the task reads `delivered`. A load sensor doesn't help.
2. With no sensor, it restarts just after a reject on a file from its way there, and "drops" from an empty deck.
3. With no sensor, the eject station crashes as the drop ends, and the robot restarts on an empty disk and an old deck file. The task reads `carrier_lost`, though the parcel was delivered.

## Cause
Not traced. It seems that the vehicle believes a file that agrees with its cell and its sensor, and after a reject at the same chute an old one does.

## Fix
None has been tried.

## Test
`test_an_old_deck_file_does_not_make_a_rejected_parcel_read_delivered` in `tests/runtime/test_transfers_with_two_faults.py` shows the first way, and is expected to fail. The other two have no test.
