# 1242. The fuzzer was kinder than a real site

## How it showed
The reviewer of the design found that no seed took the paths of a Modbus belt, and that the checker excused bug 1142.

## Cause
Emulated belts had no sensor and never took a parcel back, and every parcel came at once. Hardware answered at once and never failed. Nodes only crashed, and every trip was short.

## Fix
Emulated belts now see their parcels, and the checker's excuse holds only for a belt that can't. Three new ranges of seeds have the rest, so older seeds keep their histories.

| seeds from | have |
| --- | --- |
| 140,000,000 | belts that withdraw parcels and lose their files, and parcels that come late or never |
| 800,000,000 | controllers that are slow and restart, behind the product's own `ThreadedHardware`; every mix of sensors; orderly restarts; single cut links |
| 900,000,000 | slow robots, distant chutes and the shipped timeouts |

Every promise is now judged in the trials that change the plan, and promise 8's delays are too, except while a plan spreads. The seeds from 32,000,000 do that for promise 7.
They keep their floor and their nodes, since a solid world can't change its lanes. So no seed judges promise 7 after a change of the floor.

The seeds from 800,000,000 found bugs 1490 to 1495, each a needless `unconfirmed`.

## Test
`tests/fuzz/test_belt_cases.py` plants bugs 1101, 1105 and 1142, and `tests/fuzz/test_upkeep_cases.py` plants 1144 and 1147. The seeds of a default campaign, with no late copies, caught those last:

| planted | caught by |
| --- | --- |
| 1144: a silent controller counts as an empty head | 3 of 50 |
| 1144: gaps at the head add up | 1 of 50 |
| 1147: a lease has no trip to the next chute | 2 of 25 |

## Cost
A default campaign has 150 more seeds. The product is unchanged.

## What was tried and failed
- With chutes placed at random, and stopped up to 5 s before a carrier came, none of 25 seeds caught 1147. It needs a silence of 10 to 30 s from the arrival on, and a next chute that is minutes away.
- With parcels that took at most 12 s to move up, none of 50 caught the gaps of 1144.
- A transfer was first recorded when the controller opened its gate. The checker then held each handover against a later view, so it is recorded when the station orders it.
