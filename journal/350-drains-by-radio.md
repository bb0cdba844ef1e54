# Drains to an area, and calls by radio

## The problem

A drained robot stood on the cell of a working induct station, since only a dock could tell it that it was wanted again. An engineer wants it in the workshop, and wants it to stay there.
So the question was how a robot that is at no dock hears of the undoing.

## Options

| option | result |
| --- | --- |
| It drives to a dock now and then. | Kept as the fallback. Alone, it either leaves the workshop all the time or comes back minutes late. |
| A call by radio only says that there is news, and the robot then asks at a dock. It needs no more trust than the radio's key. | Built first, and wrong. On an idle site of 10 solid robots with lines of one, a spare robot heard the call at once, and 195 s later had still not got into a berth. |
| The call carries the state, with a tag under the key that only that station and that robot share. | Chosen. It also took a state out of the robot. |
| Put the state into the auction's gossip. | Not built. Every strategy would have to carry it, and any robot could forge it. |

A call also works as a lease: a robot in an area stays while calls confirm its version, and asks at a dock after 5 minutes without one. So the radio only saves time, and no undoing depends on it.
A robot that restarts stays where it is, since people restart robots that they are working on.

The station gives each robot its cell when it saves the drain. Had robots chosen by their numbers, two vehicles that find their own way could have been sent to one cell, and nobody could have refused a full area.
Two drains at different stations in the same moment can still be given one cell. A solid robot then rests nearby, and a repeat of its drain gives it another.

## Figures

On virtual time: 18 solid robots on 40 by 12 cells at 600 parcels an hour, of which 10 were drained at once to a block of 11 spaces, and put back after 240 s.

| seed | the last has heard | the last is on its space | the last has heard the undoing | frames of calls in those 240 s, from all nodes |
| --- | --- | --- | --- | --- |
| 1 | 3.1 s | 37 s | 4.6 s | 753 |
| 2 | 3.1 s | 57 s | 2.6 s | 813 |
| 3 | 3.1 s | 51 s | 5.1 s | 774 |
| 4 | 2.6 s | 55 s | 3.1 s | 737 |

Every promise was kept, and every parcel delivered. Nothing larger was measured.

## Wrong guesses

- msgspec's `omit_defaults` does not shorten an array. So a `ServiceState` always has its two new fields, and a build whose state was a tuple of three can't read it. Old states are read as before.
- A reason did not fit where 33 chutes share one read, or 64 states one message. Chutes and shared reads get the bare state, the join restores the rest, and batches go by bytes.
- The central baseline's dispatcher took every frame that was not about a plan for a report, and failed on the first call.

An induct station's drain is a number in its ledger's header, and so has no reason.
