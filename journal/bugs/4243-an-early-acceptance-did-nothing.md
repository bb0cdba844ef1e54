# 4243. An early acceptance did nothing

## How it showed
The tester of the operator's tools ran `skerry accept-loss` while restored stations were still starting. It said that the loss was accepted, and the station then said `lost`.

## Cause
The request covers the losses that are known when it arrives. There was none yet, and it answered 200 for that empty list.

## Fix
It answers 503 if a loss has come to light meanwhile. The command then repeats it.

## Test
`test_an_acceptance_from_before_the_loss_came_to_light_is_to_be_repeated` in `tests/ledger/test_restored_disks.py`.

## Cost
None.
