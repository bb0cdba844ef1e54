# 1349. A ledger begins again in silence after a write-off

## How it showed
The tester of the operator's tools emptied two disks of three, and wrote off the third station. Saved tasks read 404, a cancelled one's repeat was delivered, and nobody said `lost`, even once the good disk was back.

## Cause
An empty disk is no witness that a ledger never existed, but a founding was doubted only if all mirrors were written off. And the new ledger was in the first volume again, so it ignored the copy that was offered later.

## Fix
Once any of a ledger's replicas is written off, only a mirror that has a ledger with a history of its own is a witness (`has_lost_all_witnesses`).
Without one, the ledger is founded sealed, in a later volume. So it says `lost`, never says 404, and takes its outcomes back if the written-off station returns.

Three or more empty disks of stations that were added after the written-off one are taken to be new, but only if some station in service still has its history.
Without that exception, three stations that are added in the place of three written-off ones would say `lost` at their first start.

## Test
`tests/ledger/test_only_copy_written_off.py`, on sites of two, three and four, and the test of added stations in `tests/ledger/test_no_loss_is_silent.py`.

## Cost
One flag in the answer to a greeting. A new site says `lost` if a station is written off before any has had a ledger, and then answers 410 in place of 404 for good. Its disks look just like replaced ones.
