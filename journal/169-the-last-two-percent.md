# The last 2% of nodes, and which of gossip's waits pay

## The problem
At peak a claim reached 90% of the nodes in 0.10 s, but the last few up to 0.25 s later, and that delay followed the beacon's period. Gossip also had many rules that had been tuned for a step of 350 µs.

## Method
One simulation was warmed up and then forked for each variant. *Settling* is the time from a change of a station's view until its group agrees. Variants drift apart within seconds,
and each has only 20 to 400 changes, so differences under about 0.05 s at p90 mean nothing. The rates are for one node.

## The cause
For each slow flood I printed the true links of the first late node. In seven of nine, **every neighbour that had the record was quiet.** The node had just driven into an aisle, or out of one,
and hellos that were up to 1.6 s old still said that relays served it. In the other two its one relay did not know that the link was weak, and its frame was lost. Either way the node waited for a beacon.

| real-peak.toml, one seed, 12 changes | settling p50; p90, s | frames a second |
| --- | --- | --- |
| as it was | 0.27; 0.33 | 4.7 |
| no quiet nodes, for 46% more bytes | 0.17; 0.29 | 4.8 |
| a link is weak below three shared relays | 0.17; 0.35 | 4.9 |
| quiet nodes put news into their next beacon | 0.25; 0.37 | 4.7 |
| relays send their next beacon early | 0.12; 0.16 | 4.9 |
| **all send it early, with the news** | 0.13; 0.16 | 5.0 |

On a second seed, with 40 changes, early beacons from relays alone gained nothing (0.16; 0.32 against 0.19; 0.28). So all nodes *hurry*, twice, and only for a new claimant.
On two seeds, of 60 and 80 s, that took allocation p99 from 0.26 and 0.27 s to 0.19 and 0.14 s, for 9% and 3% more steps.
In season.toml, with 18 new claimants a second, it cost 5 steps a second and gained nothing, though a token bucket limited it. So a node now hurries only while claims are few.

## Each rule switched off by itself
*Burst* is real-burst.toml, with a p99 of 0.40 s and 35 steps a second. *Storm* is the merge of a shortened moving-storm.toml, in 1.2 s and 53 steps. *Harsh* is 30 robots whose links lose 15 to 50%.

| switched off | result | verdict |
| --- | --- | --- |
| naps | Burst: 51 steps, and the same p99. Storm: 81 steps, and the same merge. | kept |
| longer naps for quiet nodes | Burst: 39 steps. Storm: 66. | kept |
| rides | Burst: 0.54 s. Peak: settling p50 0.33 s. | kept; there are now two, for the two early beacons |
| repeats beside weak links | Burst and storm: no worse, and 10 to 13% fewer bytes. Harsh: settling p97 0.33 s against 0.25. poor-radio.toml: allocation p99 0.82 s against 0.71. | kept, for poor links |
| quiet nodes | Burst: 0.50 s, and 56% more bytes. | kept |
| patience over strong links | Burst: 11% more bytes. Storm: 8% more. | halved, see below |
| asking at once when few senders are heard | Burst: 0.47 s. Storm: a merge of 2.1 s. Harsh: the longest disagreement is 1.0 s against 0.76. | kept |
| holding adverts back in a rush | Burst: no change. Storm: 10% more bytes, and a merge of 2.1 s. | kept |
| naps that grow with lateness, and no rides then | No change, since frames are seldom late on virtual time. | kept for real overload, and not measured there |
| twice the beacons for a node with few neighbours | No worse at peak, on poor-radio.toml or harsh. Burst: 0.47 s, within the noise. | **deleted** |
| not counting an advert's copies within one step | 9% fewer bytes at peak, and 5% in season.toml. Of the intents that robots hold, 12% are out of date against 10%. | **deleted** |
| beacons every 0.25 s, for every 0.4 s | 14% fewer steps at peak, but settling p90 0.33 s against 0.25. | kept |

**Naps now begin sooner.** They began at 8 records in a seventh of a second, which season.toml, at 27 a second, seldom reached. Beginning at 1.5 took its steps from 43 a second to 33, with an allocation p99 of 0.19 s against 0.24.
Naps twice as long gave 29 steps and 0.27 s. A nap after every change saved no step at peak.

## The end of a burst
Once a burst is listed with its claimants, it crosses the floor as one wave, and no later traffic mends a loss. These are allocation p99 in seconds, for four seeds.

| variant | p99 | more bytes |
| --- | --- | --- |
| as it was | 0.68, 0.43, 0.45, 0.42 | |
| hurry however many claims there are | 0.57, 0.43, 0.43, 0.51 | 21% |
| one beacon 60 ms after the last news | 0.55, 0.40, 0.45, 0.47 | 0% |
| two, with the news in quiet nodes' as well | 0.59, 0.40, 0.41, 0.47 | 11% |
| **half the patience over strong links** | 0.56, 0.39, 0.42, 0.45 | 5% |

Only the worst seed clearly gained. The last variant was chosen because it adds no rule.
