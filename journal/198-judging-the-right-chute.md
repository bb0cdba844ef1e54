# Judging the right chute

## The problem
Promise 8 had to be judged from the history alone, by code that shares nothing with the stations. Three of its clauses are plain comparisons: the chute, the requirements and the order.
Two are not. "No unloading begins" needs an instant, and "delays only parcels that have no other" speaks of a run that did not happen.

## When a chute fills
The world records a drop when its lift ends. Had the chute filled when the lift began, every filling would show as a drop into a full chute. So it fills at the drop.

That left a gap. To save a poll, a berth counted as clear 50 ms before a lift's end, so a station could order the next unloading just before its sensor told it. We saw that in the code, before any run.
A chute that can fill is now clear only once the parcel is down. Other chutes keep the 50 ms, so that older scenarios run as before.

## When an unloading begins
| option | against it |
| --- | --- |
| when the lift begins | A sensor can fire in the milliseconds between the order and the lift, and a vehicle that crashes in between lifts much later. No station can prevent either. |
| when the station orders it | A station could order early, and have the lift made at any time. |

The checker takes the order, and also a lift that begins over 5 s later with no fault between.
A drain has two spans, since the client can't know when the chute stored it: the shorter binds the nodes, and the longer excuses them.

## Delays
| option | why not, or why |
| --- | --- |
| Compare with the same seed without the fault. | It doubles the cost, real runs can't be repeated, and two runs diverge within seconds. It is kept as a figure: `benchmarks/goals.py full-chute` gave 101% on seeds 101 to 103. |
| Bound each trip by a multiple of its drive. | Not built. A bound that allows for traffic and a second chute is some minutes on Hallbrook, where a chute is emptied within 90 s, so it could never fail. |
| Name the ways in which a closed chute costs others time. | Chosen: a robot is *tied up* with a parcel that has nowhere to go, a carrier is *kept* at a closed chute, or a parcel is *passed over* on its belt. |

These are sufficient signs, and not all of them. A carrier that waits more than 15 m from the closed chute, or for less than a minute, is not seen.

## A first-in, first-out belt
Refusing a lift from behind the head would hide the bug, and giving the vehicle the head instead would show it as a confusing breach of promise 2.
So the world lets it happen, as it does a second handover, and the checker replays the order in which parcels came onto the belt.

## Wrong guesses
- We took the chute that an outcome names for the one whose outage excuses a lost carrier. In one fuzz seed a carrier waited out its patience at a paused chute, was then given another, and the outcome named that.
  Now another chute's outage counts too, but only until the carrier was last seen there.
- We expected a live carrier always to make up for a chute that crashed in the act of taking its parcel. It can't if that chute then stays full. The task ends `unconfirmed`, as it does when the carrier uses the reject lane.
