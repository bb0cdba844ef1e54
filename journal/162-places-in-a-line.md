# 162. Naming solid robots by their places in the line

In season.toml only 58% of claims were kept, and half of all records were renamings. A robot in a line kept seeming late, so its station passed it over.

We first counted a robot as arrived once it was in the line, thinking that nobody could overtake it there. A trace of each wrong name showed that robots join a line from its side, ahead of earlier ones.
So the intent now has the robot's place, which only the station needs and nobody relays. The station also reorders only one more robot than it has berths, since the order behind those changes again.

| 215 solid robots at twelve stations, 120 s on virtual time | claims kept | renamings for about 245 parcels |
| --- | --- | --- |
| by time of arrival, seed 12000 | 54% | 559 |
| arrived once in the line | 73% | 174 |
| by place, all robots | 86% | 501 |
| by place, the next three | 88% | 211 |
| by time of arrival, the next three; seeds 12001 and 12002, at a later commit | 67% | 289 |
| **by place, the next three, and a robot that rests beside a full line has arrived**; the same | 91% | 88 |

Belt wait p99 varied from 16 to 37 s among the first four rows. In the last two it was 23.0 and 21.6 s.
