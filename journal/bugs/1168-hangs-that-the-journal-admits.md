# 1168. Hangs and late outcomes that the journal admits

This bug is open, and no fix has been tried. A reader of the journal collected its cases.

One has a test that is marked as a known issue: a chute that restarts while most stations are down ([185](../185-news-of-full-chutes.md)).
A dead robot on the only charger ([78](../78-tasks-still-open.md)) is no hang: run on, its seed ends every task within promise 1's limits.
Fuzz seed 100910809 passes now, which may only mean that its history has shifted. These have not been reproduced:

- With six zones, every station stops saving when the wire splits in halves ([270](../270-zones.md)).
- A lost carrier's parcel gets no outcome while its induct station is down ([280](../280-evacuation.md)).
- A vehicle that forgets ended orders and loses every second one leaves its last parcel undelivered ([290](../290-one-supervisor.md)).
- Two silences of a chute are added, so a waiting parcel ends `eject_down` too soon ([76](../76-a-split-costs-time.md)).
- A carrier that must tell of its drop comes too late, and a start on a slow, lossy wire gives a needless 503 ([77](../77-needless-refusals.md)).
- A belt with three parcels of four answers 429 after a crash in a lift ([146](../146-auditing-the-answers.md)).
- Reads fail for some seconds while a cut-off zone's mirrors are replaced ([320](../320-auditing-the-stations.md)).
