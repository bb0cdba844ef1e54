# 361. A restarted robot in a busy crowd

## The problem
A real run of sorter.toml broke promise 3 two seconds after a restart ([331](331-season-and-stations-in-real-time.md)). We first suspected that the robot derives its layout before it listens. It doesn't, since it inherits that from the fork server.
The simulation has the same tail. Of 14 restarts on seed 14000, most had learned their 400 claims after 0.3 s, and one after 1.4 s.

A trace of one robot's frames showed why. Its digest differs from everybody's, so it is asked over 100 times a second. Its share of the air was 2 to 5 kB/s, and it filled each reply with records and adverts that it had just learned.
So it sent two to four summaries a second, and only a summary makes a neighbour send what is missing. All who did send began with the same records.

## Options
110 robots and 28 full belts on 42 by 30 m, with shared air of 2.5 Mbit/s, and 34 restarts on two seeds. The figure is the time until the robot has named a claimant for the last task.

| rule | median | over 1 s | longest |
| --- | --- | --- | --- |
| before | 0.82 s | 11 | 2.3 s |
| While it catches up, it sends no records. It shows an empty digest, so nobody asks it, and it asks five times as often. | 0.78 s | 9 | 2.8 s |
| That, and a long answer begins at a random record. | 0.39 s | 5 | 1.7 s |
| No records, and answers begin at random. | 0.28 s | 4 | 2.8 s |
| **That, and no adverts either** | 0.29 s | 5 | 2.6 s |

Leaving out adverts gained nothing here. We kept it because they made a reply four times as long in the slowest trace. At 1.5 Mbit/s, random beginnings and not relaying gained nothing while the robot still answered summaries with records.

The longest times did not fall. In the last row, the two over 2 s are one task each, and all other tasks were known after 1.1 s. Those two may have had no claimant until then, which we did not check. The slowest whole table took 1.5 s.
