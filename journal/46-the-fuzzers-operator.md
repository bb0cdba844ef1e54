# 46. The fuzzer plays an operator, and a test plays a day

10,000 seeds of crashes and lost disks had passed while a plain edit of the map lost tasks. The fuzzer had never changed a site.

## How it works
The world holds every node that a case will ever have, and the first plan leaves some out. That spared the world a way to grow: a node that
has not been added yet simply refuses to start, as it would on a site. Nodes are installed from signed plans, at addresses, on labelled disks
(`sim/deployment.py`). Taking a plan, or refusing to run, is a crash to the rest of the simulation, so the checker needed no new excuses beyond
"this node is out of service".

Half of the seeds get this operator, from dice of its own, so every other draw of a seed is as it was. `--fixed-site` leaves it out.
With it, only promises 1, 2 and 6 are judged, since nodes on different plans may rightly have different views. A 422 is allowed only for an
eject station that some plan lacked or had closed, and only if the parcel is then never picked up.

What 3,000 seeds reached, of which 1,331 changed their plan (`skerry fuzz --first 10000 --seeds 3000`):

| action | robots | induct stations | eject stations |
| --- | --- | --- | --- |
| add | 782 | 753 | 457 |
| remove, carefully / at once | 102 / 79 | 61 / 71 | 54 / 74 |
| move / move in the plan only | 75 / 68 | 132 / 134 | 64 / 67 |
| double, at the same / a new address | 108 / 85 | 84 / 83 | 131 / 116 |
| replace, with the newest / an old plan file | 91 / 66 | 187 / 104 | 89 / 60 |
| give another node's / site's disk | 63 / 27 | 103 / 37 | 32 / 24 |

Also 2,184 plans given to only some stations, 302 pairs of rival plans, 306 aisles and 171 chutes closed and reopened, 28 chargers removed and added,
and 180 eject stations of another site plugged in.

## What it found
| seed of the day | what was wrong | test, in `tests/plan/test_on_virtual_time.py` unless named |
| --- | --- | --- |
| 6 of the first 120 | Tasks were lost or left without an outcome. Mirrors were still worked out from the hosts then, and removal did not retire. | the ledger's tests of a change of replicas |
| 1594 | A lost parcel of a removed station would have waited for hours: the floor's distance to a removed station is "unreachable", which was taken for 65 km. | `test_a_lost_parcel_of_a_removed_station_gets_its_outcome_in_the_usual_time` |
| 2666 | A spare with an old plan file answered 422 to the repeat of a saved task, before it had caught up, because it didn't know the chute. | `test_a_spare_with_an_old_plan_does_not_call_a_saved_task_invalid` |
| 1286 | A carrier out of radio contact kept calling a moved station's old dock address. | `tests/site/test_carrier.py` |
| none: reasoning from 2666 | A spare whose plan file is from when the station stood alone started a new ledger, and answered 404. It now asks the eject stations first. That narrows the window and does not close it ([docs/plan.md](3104-the-plan-in-full.md#limits)). | `test_a_spare_with_the_plan_of_when_it_stood_alone_does_not_start_a_new_ledger` |

Three kinds of failure were the fuzzer's own: it let a station lose its disk while it was still alone in the plan, it told the checker of a removal 30 s late,
and an old copy's belt silently swallowed parcels.

## Is it blind?
We took four safeguards out, one at a time, and ran up to 700 seeds:

| taken out | first caught at the | as |
| --- | --- | --- |
| the plan's hash in the channels' keys | 25th seed | needless 503; hasty `carrier_lost` |
| a robot's way with a chute that its plan lacks | 84th | an exception; a robot stuck with its parcel |
| the disk's label | 106th | needless 503; a lost task |
| stopping a superseded copy | not caught | |

The last did fail one seed, but in the way of the fuzzer's own fault with the belt, so we don't count it. The ledger fences an old copy by itself, and the
old copy has no machinery. So that rule is there to tell the operator, and is tested by itself in `tests/plan/test_exchange.py`.

## What it can't do
The world's vehicles ignore a closed aisle. Nodes share one key, so it changes none. Two copies of a robot would need two vehicles, so only an empty robot is doubled.
`skerry plan apply` and its objections are not in it. Those are tested on real processes, in `tests/site/test_changes.py`.

## The day
`tests/site/test_day.py` runs the runbook's own examples against six induct stations on real processes, under load: it adds a robot and a chute, closes an aisle,
revokes a robot, changes the keys, closes and reopens a chute, restarts every node in turn and kills a station. Outcomes are held against the vehicles' logs of their
lifts. On two cores it takes about a minute and has about 36 tasks, and the longest that a living station refused work was 1.5 s, during its own restart.
