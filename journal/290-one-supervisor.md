# 290. One supervisor for VDA 5050 vehicles

## The problem
The pilot had a rule for each fault that had been seen, and mocks with other habits kept being stranded. It repeated a refused order each second for ever, never read the factsheet, made an idle vehicle's state grow by 50 bytes a second, and released whole routes.

The habits in `tests/vehicles/habits.py` come from the three versions of the standard, from the peers' source, and from these public reports:

| habit | source |
| --- | --- |
| gives a route up, and keeps its nodes | VDA5050/VDA5050 122, 511 |
| resets its `orderId`; reports an ended action only once | VDA5050/VDA5050 183, 185 |
| charges until the next order | VDA5050/VDA5050 74, 231 |
| stitches an update to the horizon's end; keeps an order's errors until the next order | inorbit-ai/ros_amr_interop 58, 68 |
| keeps its horizon after an interruption; ignores a cancel | openTCS/opentcs-commadapter-vda5050 12, 2 |
| replaces its base with an update | gpue/vda5050-sim, vda5050-sdk |
| forgets a cancelled order | gpue/vda5050-sim |

## The choice
The supervisor compares the aim with the state, and doesn't ask why they differ. One class spaces out and bounds all that is sent again. Version 3 is a table of renamed keys. Only lifts need evidence ([291](291-vehicles-that-forget.md)).

| question | options | chosen |
| --- | --- | --- |
| a horizon | With one, two reported vehicles hang, and one that ignores updates is never idle. | None. The end of a base looks like the end of any order. |
| when to extend the base | At any time: a vehicle that replaces its base cuts corners through shelving. | Once no corner is left in it. A base ends beyond a corner, so 40 m take 9 messages and no stop. |
| a growing state | One id for all requests: ids must be unique, and vehicles append anyway. Empty orders: they can't be sent while it charges or is paused. | The wait doubles with each 8 that are listed. Empty orders remain only for a vehicle that never reports by itself. |
| the bound | A low rate for ever is no bound. A few attempts strand a vehicle behind a pallet. | 20 in half an hour, and the last order is left standing. |

## Traffic
VDA 5050 has no sight, so a vehicle that stands in its order "sees" its next cell. Mock vehicles that stop for each other shuttled for 400 s between two stations. These are the fewest trips that any made, in one run each. One alone makes 37.

| | 6 vehicles | 8 vehicles |
| --- | --- | --- |
| sight after 4 s | 3 | |
| and a stopped vehicle turns where it is | 23 | 7 |
| and sight after 1 s of `fieldViolation`, kept for 8 s | 32 | 25 |

I had guessed that sight was too slow. The larger fault was older: each new order first led to the middle of the vehicle's own cell, which was towards what had stopped it.

## What failed
- A corner counted as passed once the vehicle was in its cell, and 2 of 10 starts cut it. It now takes the vehicle's word, or the next cell.
- On 8 of 12 random layouts, a vehicle that was stopped beside a node was led to it on a made-up edge. It now ends the step that it is on.
- vda-5050-lib in version 3 refuses edges without `startNodeId`, which that version has dropped. Adding them after any refusal gave them to sound vehicles too. It now takes a validation error.
- Two official schemas can't be used as tagged. That of 2.0.0 for instant actions asks for `actionName`, against its own text, and that of 3.0.0 for orders is not valid JSON. The test takes the branch `release/2.0.0` and the tag 3.0.1.
- The peers' test asks for an order update, but its trips of 12 m could fit one base, by where the kill fell. They now have 16 m.

## What was run
- Each peer carried two parcels through a kill of its robot, as real processes: vda-5050-lib 1.7.2 (2.0 and 3.0), vda5050-sdk 0.2.0 (2.1) and gpue/vda5050-sim at aa60a88 (3.0). Every message from the robot was valid against the standard's own schemas.
- Each also carried four parcels through six kills, most of them in a lift. The simulator lost one to the reject lane at first ([291](291-vehicles-that-forget.md)). vda-5050-lib carried two through six kills on racetrack.lif, with solid robots.
- 300 fresh mixes of three habits and five faults gave no wrong answer. In 4, the last parcel was not delivered. Each had a vehicle that forgets ended orders and loses every second one, so that a lost pick can't be told from a forgotten one.
