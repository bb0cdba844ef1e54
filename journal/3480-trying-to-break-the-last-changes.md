# 3480. Trying to break the last changes before 0.5.0

The last changes touched pauses, lines at belts, tours, rates of arrival, pilots, jams and the floor machine. Somebody who had written none of them read each for a flaw, and then tried it.

## What broke
| find | how it was found | state |
| --- | --- | --- |
| A pause cost the parcel of a carrier that had gone to ask the way ([3480](bugs/3480-a-pause-cost-the-parcel-of-a-carrier-that-asked-the-way.md)). | By listing the trips that a lease allows for, and the reach of a pause did not. | Fixed. |
| Solid robots waited at a paused place that they did not need ([3481](bugs/3481-a-solid-robot-waited-at-a-paused-place-that-it-did-not-need.md)). | Quiet road is where an operator would pause a place. The bug proved older than quiet road. | Fixed. |
| A strategy that doesn't inherit, and follows the changelog's steps, crashed every solid robot. | By running 0.4.0's shuttle without its base classes. | The changelog names `is_behind_a_silent_robot`. |
| A vehicle with a scanner stood for 68 s among mute ones ([3482](bugs/3482-a-vehicle-stands-beside-a-belt-among-mute-ones.md)). | In the runs of lines below. | Open. |

The first fix of 3480 was too late by one tick if a hold had begun earlier. A second story, with a longer silence of the chute, showed that.

## What held
| subject | what was tried | result |
| --- | --- | --- |
| The reach of a pause, after the fix | 132 random stories: three robots, solid or not, one to three load positions, cells of 1 or 2 m, batteries, chutes that restart or fill, and a pause of 22 minutes. | No task was given up. They were not run without the fix. |
| Passing a silent robot | 16 robots at one belt, with holds or scanners, and a lossy radio or mute, deaf or crashing robots. 31 runs, with and without passing. | Every saved parcel was delivered, with no contact. On the lossy radio passing never ended a run more than 6 s sooner, and ended three of four 18 to 29 s later. |
| Quiet road, and keeping out after jams | 40 robots with batteries, a hot chute that fills and a crash in a berth. Eight runs, with and without quiet road. | Every promise was kept. Only two runs used quiet road. |
| The rate estimator | Other stations' rates from 1e-9 to 1e4, none at all, bursts of 500, and 3,000 updates of each. | It stayed in range, and recovered. A rate of 0 gives a warning, but an advert with it counts as blocked and is left out. |
| 0.4.0's shuttle, which inherits | Five kinds of site. | Every promise was kept. |
| The floor machine | One other machine, with scanners and five kinds of fault. A pause of 14 s of a machine with nodes, and one of 5 s of the floor machine. | Every promise was kept. |
| Machines with different keys or scenarios | 40 s each. | No run begins. Each only says that it is waiting for the other. |

## What was only read
No flaw was found in these, and no story was run:

- `Evidence.SHOWN`, the permit of a `lost` ledger's carrier, the place of a parcel that has passed, and the stall's narrower extension.
- The renumbered trip. A token goes by `loading`, which a call-off's count doesn't change.
- Withdrawn choices of chutes, and the last parcel's asking the way.
- The pilots' daring and driving straight on, which act on tracks. Pauses on a LIF layout or after a takeover were not tried either.

## Wrong guesses
- A carrier in a chute's line would pass the one ahead, because of a silent robot at its next belt. It can't: a loaded robot has no place in a belt's line.
- A robot that lets a lower one charge first could run flat. It stops giving way once the other is halted, or has half of its own charge.

## What is left
A carrier's rest on quiet road is not in the reach of a pause. One that is stopped there, far from its way and out of radio range, may be given up. That was not reproduced.
