# 1821. A write-off in a growth seals sound ledgers (open)

## How it showed
The fuzzer found it, in seed 140734025.

| at | what happens |
| --- | --- |
| 9 s | induct-1, one of two stations, is paused. |
| 13 s | A plan adds induct-2, which is cut off as soon as it has started. |
| 29 and 34 s | The operator confirms the plan at induct-0 and induct-2. |
| 46 s | The operator writes induct-2 off, with `--accept-loss`. |
| 56 s | induct-1 is back with its disk. induct-0 seals both their ledgers, and names both stations as lost. |

Three tasks end `unconfirmed`, and both stations answer 503 for 80 s.

## Cause
The seal ends the tasks, and no transfer has a part in it. Both first stations have restarted since the growth, and neither has recovered before induct-2 is written off. `Proposer._hides_a_write_off` then counts both disks as lost.
The 503s last because the only eject station of the first plan has lost its disk, so induct-1 waits until the plan is confirmed there too.

## Test
`test_the_first_two_stations_go_on_with_their_tasks` runs that seed, and is expected to fail.

## Why it stays
The grown ledger has three replicas, and may lose two disks. Had it moved to induct-2 and saved tasks, and had both first disks then gone back to before the growth, the two would hold just what they hold here. Only induct-2 could tell, and it is written off.
Going on would deny saved tasks in that history. It is the case of an added station that never started, which the known issues list under what no node can know.
