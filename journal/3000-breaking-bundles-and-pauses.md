# Trying to break bundles, pauses, the upgrade and `skerry size`

The fuzzer draws faults, but it gives no orders to the fleet. So these trials had an ordinary operator and almost no faults, and judged each outcome by where its parcel lay.

## Random operators

A simulated site had two belts, four chutes, and one to four robots with up to four positions. The robots were ghosts, or had holds or scanners. Belts were of both kinds, and some fleets were mixed or had batteries.
For 200 s, an operator submitted barcodes again, cancelled, redirected, prioritised, drained, filled chutes, paused, sent robots away, changed positions in the plan, closed and removed chutes, and restarted nodes. Then all of that was undone.

| runs | radio | what they showed |
| --- | --- | --- |
| 44 | the default 15 m | In 5, work had stopped for good after a place's pause. The one that was traced was bug 3000. |
| 282 | 40 m, which covers the floor | Nothing. In 15 or more that removed a chute at once, carried parcels ended `unconfirmed` in a reject lane. |
| 117 | 15 m, with short batteries and small chutes, and only the whole fleet paused | Nothing. Only parcels for a removed chute were allowed to end `unconfirmed`. |

No run had a false outcome, a wrong chute or a double pickup. A first version of the judge called first-in, first-out heads that end `chute_full` a fault, though the manual promises that.

## Stories

| story | result |
| --- | --- |
| The place round a belt is paused | It drew the whole fleet (bug 3001). |
| An aisle before a belt is paused | It draws all vehicles that find their own way (bug 3003). |
| The fleet or a chute's cell is paused for 1,000 s, in a drop, at an arrival or at a full chute | All twelve runs delivered every parcel. |
| Five robots with short batteries stay in a workshop for 15 minutes | They left to charge, and came back. |
| Real processes of 0.4.0 are stopped with parcels aboard, upgraded, and given three positions | All 13 parcels were delivered. |
| A plan renames a paused place | The pause ends with no warning, and comes back with the old name. |
| A 0.4.0 site with VDA 5050 vehicles follows the changelog | `plan apply` refused, since the step lacked `--accept site-stopped`. No vehicle was driven. |
| `skerry size` gets about 20 odd maps and options, and Ctrl-C | It refused or answered sensibly, but its workers outlived a SIGTERM (bug 3002). |

Every bug in the fleet came from a paused place that robots still had a reason to drive to. The first tests of pauses had missed them, since their floor was short and they gave work to only one belt.
