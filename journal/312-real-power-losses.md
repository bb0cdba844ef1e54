# Real power losses

## The question
Does a station lose an acknowledged task when its computer loses power under load? A killed process keeps what the kernel has cached, so no test on one machine can tell whether
SQLite's syncs, the lagging count file and the answers that pass the gate early are right on a real disk. The smallest site that can tell has six computers, one for each replica, and a seventh for the clients, robots and chutes.

## The answer
No. `benchmarks/power_loss.py` ran for 165 s at 87495706, as plain Python, on virtual machines whose power losses drop every write that has not been synced.
All six stations lost power together five times, and one alone twice. For the last three losses, the disks were held to 400 operations a second. The three robots shared a station's computer.

| | saves acknowledged | cancels acknowledged | tasks lost | outcomes undone |
| --- | --- | --- | --- | --- |
| as shipped | 18,910 | 18,853 | 0 | 0 |
| with `fsync` and `fdatasync` doing nothing; 20 s and one loss | 2,573 | 2,546 | 1,802 | 0 |

In the first run no disk was found corrupt, no ledger was damaged, and none of the 31 pickups was made twice. The second run shows that the check can fail.
A virtual disk never tears a block, so torn writes are tested only by the tests of damaged files.
