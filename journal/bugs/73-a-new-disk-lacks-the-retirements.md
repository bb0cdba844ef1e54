# 73. A station on a new disk was in step before it had the retirements

## How it showed
Disks were replaced one after another on a lossy wire, each as soon as every mirror was in step. Four retirements were forgotten, and the next start waited for those stations, with 503.
`tests/ledger/random_changes.py` hid this by waiting 5 s after each retirement and each new disk.

## Cause
Retirements are spread beside the ledgers, and repeated once a second. A ledger catches up much sooner, and only the ledgers decided who was in step.

## Fix
A mirror is in step only once it has echoed every retirement since it last started (`ServiceRegistry.echoes`). A station writes them to its disk before it echoes them.

## Test
`test_a_station_that_lacks_a_retirement_is_not_in_step` in `tests/ledger/test_saved_retirements.py`. `random_changes.py` no longer waits.

## Cost
After a retirement or a restart, `protection` stays `degraded` for a second more with each such datagram that is lost.

## What was tried and failed
Nothing. A station whose ten neighbours in the ring are all retired is still told nothing, which is bug 49.

## Attempt to break it
579 random histories of eight steps on three to ten stations mixed growth, moves of hosts, retirements, old or empty disks one after another, and power cuts with one or two lost disks.
No retirement was forgotten. Two ended in a 404. In both, a ledger had lost all three of its disks, counting stations that had just been written off. The second led to bug 153.
