# 380. What stations believed, and what was true

**Problem.** On real-peak.toml belt wait p99 was 1.44 times central's. [241](241-stations-advise.md) had blamed the radio's delay, but its model gained twice as much from advice as the simulator did.

## The method
We recorded every robot and every station's beliefs once a second, on seed 13108, and compared them. We also read what lay round each wait of over 7 s.

| find | mend | what that did, from second 160 on |
| --- | --- | --- |
| A robot between shelves is often cut off when it changes its goal, and it said so only twice. Over 2 s after the change, a station still knew nothing of 7.7% of its far empty robots. | A node repeats its own advert about once a second, in a frame that is leaving anyway. Only a hearer that lacked it passes it on. | 3.7%; of the near ones, 0.1% for 1.4%. Empty robots turned 7.6 times a second for 10.5. |
| Of the robots that stations called stopped, 128 in 147 were running. | A far robot's renewal is given longer. | 48 false calls, in the same run as the row above |
| A station speaks as a parcel comes. It had by then taken the parcel's robot off its count, but not the parcel, so it called its reserve for nothing. | An awarded parcel is left out. | Just after a pickup the surplus was too low 13% of the time for 21%. The comparison itself errs by 9%. |
| Parcels waited 8 s beside two robots on their own station's chargers. A low robot's price of charging, times the fleet's, outweighed them. | Harm doubles in 1.5 s, not 4. The price goes with the root of the spare charge, and a stay is weighed as 5 s. | see below |
| Others waited while a neighbour's chargers were full. Those robots got no advice, and seldom looked round. | Advice may call a robot off a charger, at the cost of one plugging in. | see below |

## Settings
We kept 241's model, and searched 36 settings with an evolution strategy, on fresh seeds for each pair of runs. It took the model's p99 from 8.35 to 7.57 s on 32 seeds. A p99 there moves by about 0.1 s for no reason.

| the search's result, but | p99 | kept |
| --- | --- | --- |
| no calls off chargers | 7.73 | the calls |
| the old price of charging, in inverse proportion | 7.73 | the root |
| a stay of 8 s | 7.75 | 5 s |
| the old, wider prior of rates | 7.68, with 13% more intents | a narrower one |
| advice only from six robots on | 7.65 | four |
| no grace of 4 s in the harm, and two other new terms left out | 7.63 | none of them |
| a plain exponential discount | 7.67 | the plain one |

With the settings that we kept, the old harm gave 7.85 s against 7.59 s, on 48 seeds. Placing a robot where it will be when it hears its advice gave 8.05 against 8.11 s.
**What failed:** advice at once when a dock empties (8.27 against 8.11 s), robots on chargers that always look round (8.24), and seven docks (8.30 against 7.57).
More frequent advice gained 0.1 s for a fifth more intents. A softer hold on the fleet's charge gained 0.2 s, but partly by spending charge, so we left it.

The shorter stay made a robot give up a far parcel for its charger again and again, as 241 had seen. A parcel that has waited 20 s is now left only while the fleet has a deficit.

## In the simulator
| real-peak.toml, belt wait p99 in s | 13101 | 13106 | 13108 | 13109 | pooled |
| --- | --- | --- | --- | --- | --- |
| before, from 241 | 6.7 | 8.3 | 11.0 | 7.4 | 8.8 |
| after | 6.0 | 7.1 | 8.5 | 6.3 | 7.1 |
| central, from 241 | 4.6 | 7.0 | 6.1 | 6.6 | 6.1 |

That is 1.16 times central's. But 13108 is the seed that we studied, and it and 13106 ran before the last change of settings. Run again before any change, 13108 gave 10.2 s, and central 7.1 s, so one seed says little.
Seeds 14200 and 14201 gave 7.5 and 9.3 s, with no run of central. A run takes 600 to 700 s of a processor, as before, and about as many bytes.

**Claims kept fell to 79 and 81%,** probably because so few parcels now wait 2 s that the scenario's paused claimants are a large share of them. The station went on naming a robot that it had itself ceased to count.
It now names the next one, and seeds 14200 and 14201 keep 91 and 90%.

| elsewhere, belt wait p99 in s | before | after |
| --- | --- | --- |
| flat-fleet, seeds 13110 to 13112; central has 44, 80, 50 | 45, 65, 56 | **60, 74, 75**; with earlier settings 50, 78, 48 |
| narrows, 600 s, seeds 14200 and 14201 | 43, 21 | **55, 22**; 57 on the first with most of the old settings |
| a strip of season with 175 solid robots; the mean is 3.3 s in both | 22 | **28** |

Such runs differ by as much after any small change, but all of these lean the wrong way. We had no time for enough seeds to tell.
