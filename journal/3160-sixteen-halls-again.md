# 3160. Sixteen halls, since gossip has had waves

## The question
Does sixteen-halls.toml, with 9,600 robots, now allocate within 1.5 s at p99, on 120 cores, with no promise broken?
Its last run gave 2.9 s and 195 cores, and broke promise 4. Six halls now take 18.6 cores on one machine, but a robot's cost and a flood's time both grow with the floor.
The fleet needs about 175 GB, so no run on 32 cores can answer. We use 32 machines of 8 cores, as that run did, since fewer could not measure its 195 cores.

## A second question
The first run lost much of its processors to their hosts. Does the next version of gossip meet the targets, and does a writer that is far from the root do better if it waits longer for its wave?
We make one run of each, on the same 32 machines and with the same seed.
