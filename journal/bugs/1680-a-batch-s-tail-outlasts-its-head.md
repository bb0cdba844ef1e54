# 1680. A batch's last tasks outlasted its first

## How it showed
The tester of the promises dropped one of the two datagrams that carried a batch of eight to each mirror, and gave the station an empty disk. The repeat of the batch saved its first three tasks behind the other five.

## Cause
Tasks are saved in the order given. That order held for the station's writes, but each row reached the mirrors by itself, and the newest went first.

## Fix
A row that is not known to be committed travels with the serial of the last such row before it. No replica takes it until it has that one (`ledger/save_order.py`), and such rows are sent oldest first.
Every sender does this, so neither a mirror that takes a row up nor the answer to a read can leave a hole.

## Test
`tests/ledger/test_save_order.py`.

## Cost
Nine bytes for each new row in a message, while several are being saved. A lost or overtaken datagram now holds up the new tasks behind it too, until the next repeat, which is after 50 ms at the soonest. On a sound wire a batch takes as many round trips as before.

## What was tried and failed
Two designs were dropped on paper. Sending the oldest first does not help if the first datagram is the one that is lost. Committing each row before the next is written would take 200 syncs in a row for a batch of 100.
