# 185. News of full chutes: pushed to stations, and not sent to robots

One full chute held 22 of 24 robots, since stations kept loading its parcels.

## Stations

Polling 300 chutes from 40 stations each second is 24,000 messages a second. So a chute pushes each change to all, three times within 0.75 s, and repeats it every 5 s while it is blocked. With ten chutes full that is two messages a second for each station, and a repeat needs no turn of its logic.

At first a station took a chute to be free after 16 s without a repeat, which needs no question at all. The fuzzer broke that twice: three lost repeats loaded a parcel with nowhere to go, and three lost words of an emptying diverted a belt's head 8 s later.
Now a chute stays blocked until it says otherwise, and is asked once its repeat is 1 s late. A parcel is given up only on a word that is newer than its row.

The chute counts `chute_full_s` itself. A station that was cut off could take two fillings for one, and so could a count on an old disk. So the count starts again at each restart.

| full-chute.toml on virtual time, seed | 12301 | 12302 | 12303 |
| --- | --- | --- | --- |
| deliveries to other chutes while it is full | 59 | 56 | 63 |
| the same without the fault | 59 | 56 | 63 |

## Drains

A drained chute may restart on an empty disk, and ask for a permit of a replica that never heard of the drain. Sending each replica's own knowledge with the permit is therefore not enough.
The first permit of each incarnation waits for a read quorum of all induct stations. Reading at the chutes' start would cost 23,000 messages in one second at Hallbrook, so at first it was done only on demand.
That was wrong: an existing test killed most stations, and a chute that had run all along then unloaded nothing for a ledger that could still commit. Now chutes also ask after their start, 20 a second in all.
The price that remains: a chute that restarts waits while too few induct stations can be reached.

## Robots

We expected radio news of full chutes to save much driving, and measured its limit before building it. This is season.toml with `central`, seed 12301, for the 1,379 parcels that were picked up from 100 to 309 s and delivered by 509 s.

| | parcels | mean loaded trip |
| --- | --- | --- |
| went down the chute on the label | 1,337 | 77 s |
| were sent on from a full one | 42 (3.0%) | 172 s |

Had each of the 42 heard within 2 s and turned to the nearest other chute, it would have driven 21 m less on average. That is 0.65 m a parcel, or about half a percent of a loaded trip. It was not built: the radio is the scarcer thing.

Those chutes are far apart, and are emptied within 45 to 90 s, so waiting would often have been quicker than the 95 s detour. No station knows when a chute will be emptied, and promise 8 lets a full chute delay only parcels that have no other. So carriers are sent on.

A carrier at a silent chute asks at the nearest other one. The time away counts towards its patience, as time in a line does. When it didn't, two existing tests showed robots kept for longer than `eject_patience_s`.
