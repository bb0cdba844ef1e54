# From 600 to 3,600 robots, and what would break at 10,000

scenarios/{one-hall,two-halls,four-halls,six-halls}.toml are one load at four sizes. Real processes on 8-core
VMs, commit c93db7a, seed 1, one run each; the first three with `--drain 30`. No promise was broken.

| robots | machines | a robot's CPU, ms a second | everything, a robot | bytes a robot sends a second | lost to airtime | allocation p99 | belt wait p99 (bound) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 600 | 3 | 6.8 | 10.4 | 673 | 0 | 0.45 s | 5.4 s (5.1) |
| 1,200 | 6 | 8.7 | 13.3 | 921 | 0 | 0.56 s | 6.5 s (5.9) |
| 2,400 | 11 | 11.0 | 16.9 | 1,571 | 9,885 frames | 0.56 s | 8.3 s (6.2) |
| 3,600 | 16 | 13.5 | 21.1 | 2,124 | 37,968 (0.01%) | 0.69 s | 9.0 s (7.3) |

Agreement is hall-wide, so every robot hears of every listed task and its cost grows in a straight line: about
2.2 ms and 490 bytes a second for each thousand robots. Six halls cost **2.0 times** one hall's CPU a robot. The
aim was 1.5, and is missed.

Carrying the lines on to 10,000 robots (an estimate, not a run):

1. **The 1 s allocation budget goes first.** News crosses the floor hop by hop, and the floor's width grows with
   the root of the fleet: 0.69 s becomes about 1.15 s. The slowest task at 3,600 already took 0.98 s.
2. **Then airtime, in crowds.** A robot would send 5,200 bytes a second before the frames' overhead. The cap is
   750,000, so it is reached by 140 radios in earshot at the very most, and the overhead makes that far fewer.
   Losses, which began at 2,400 robots, cause repairs, which take more airtime.
3. A robot's own processor is no limit: 28 ms a second.
4. The harness is: about 440 cores, which at two thirds busy is more than the 64 machines of 8 that it allows.

The first two have one cure, claims of limited reach, and it would weaken promises 3 and 4.

## Claims of limited reach: built, and lost
In 0417cc2 a node takes in only the claims of its 40 nearest stations, as it does with notices. Neighbours' books then differ by design, so
repair by digest had to be switched off. six-halls.toml, seed 101, 16 machines of 8 cores, one run each, at 88ca6c7:

| | belt wait p50 / p99 | allocation p99 | robots' cores | bytes a robot sends a second | promises |
| --- | --- | --- | --- | --- | --- |
| **hall-wide agreement** | 0.01 / 7.2 s | 0.66 s | 49.1 | 2,775 | kept |
| limited reach (`--drain 30`) | 26.2 s / infinite | infinite | 59.0 | 5,022 | 3 and 4 broken |

We expected it to be cheaper, and it was dearer. Our reading: a robot that drives out of reach, or loses a frame, never hears that a parcel has gone, and
with no repair the hall fills with bids for such parcels. So this shows that the simple form fails, not that the idea must: a real attempt needs
a digest for each station, and a book that forgets stations as they fall out of reach.
