# 3161. Solid robots on several machines

## The question for many machines
Does three-seasons.toml keep its promises when one machine loses power at peak and returns, with a belt wait p99 of 60 s at the other stations and an allocation p99 of 1.5 s?
One machine can't lose a part of its power, and three seasons fill all 32 of its cores. We use a floor machine and eight more, of 8 cores each, so that every ledger has six hosts and each machine is about half busy.
Machine 4 is to lose power at about second 445, and its command is to be run again 30 s later.

## A second question
Is it a writer's fixed wait of 0.7 s for its wave that makes three seasons flood when a hop takes 8 ms and not 3? A simulation needs 13 s for each of its own, so we run the first 100 s on the same nine machines, with that wait and with one that grows with the writer's depth.
