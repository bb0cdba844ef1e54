# Real power losses

## The question
Does a station lose an acknowledged task when its computer loses power under load? A killed process keeps what the kernel has cached, so no test on one machine can tell whether
SQLite's syncs, the lagging count file and the answers that pass the gate early are right on a real disk. The smallest site that can tell has six computers, one for each replica, and a seventh for the clients, robots and chutes.
