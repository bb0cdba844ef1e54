# 67. Who is named for a parcel, two seconds before it leaves

**Problem.** On the real floor only 80% of the parcels that waited over 2 s left with the robot that the station had named 2 s before. The oldest parcel goes to whoever
reaches a berth first, and with robots coming off chargers four seconds away, that order changes often.

We printed the station's view of each such parcel. Robots traded among themselves on the approach, on bids that could be 3 s out, and that all read "0 s" once a robot
stood waiting for a berth. Each trade then had its own second of hold-down, so three robots in the wrong order took three seconds to sort.

| sim, real-peak shortened as in [64](64-intents.md), seeds 1-4 | claims kept | changes of a settled claimant |
| --- | --- | --- |
| robots trade on their bids | 79 to 81% | 0.12 to 0.16 |
| robots trade on their intents, with the vehicle's own time to go (commit "Try trading on the approach by exact intents") | 85% | 0.17 |
| **the station orders the claims** of robots within 9 s | **88%** | 0.17 |

The station hears all near robots first hand, whereas two robots on opposite sides of it may not hear each other. It already listed a parcel with the next robot's bid, so
ordering is the same rule applied again (`bidding/proxy.py`), and the robots' rule is gone. A robot says when it has arrived, and one that is 1.5 s late in saying so loses its place.

On sixteen halls a name takes 1.7 s to cross the site, so a chain of renamings one second apart would never be agreed. The station's hold-down therefore grows with the floor.

The aim of 95% is missed. The scenario pauses a claimant every 30 s, and a robot that leaves a charger less than 2 s ahead of the named one can't be foreseen. Making the dock wait for the
named robot would meet the figure, at the cost of belt wait, so we didn't.

**A race found on the way.** When islands meet, the one whose logical clock is behind jumps ahead, and its leases end at once. A far robot could then claim the parcel and hold it for a second
against the near one that had just lost it. `test_a_neighbour_that_echoes_first_does_not_hide_the_beat_of_one_that_is_ahead` passed by luck, and failed on 6 of 12 other seeds. The robot now says its
bid again, with a new lease, as it already did when pushed out by a later round; all 12 pass.
