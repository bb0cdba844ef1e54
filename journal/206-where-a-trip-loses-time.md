# 206. Where a solid robot's trip loses time

## Method
`benchmarks/traffic.py` runs navigators alone on the world's holds, with a simple dispatcher: season.toml takes 20 s. Figures are from 200 s after 150 s of warm-up, on the seeds from 12400, which were also tuned on. Its ratios are not those of `skerry sim`. Differences under 3% are noise.

| before | a ghost's loaded trip | the route adds | other robots add |
| --- | --- | --- | --- |
| solid-overload | 90.8 s | 7.9 s | 8.5 s |
| sorter | 37.9 s | 5.1 s | 19.6 s |

A passing robot holds a cell for 1.9 s. By calculation a trip on Hallbrook therefore meets about five crossing robots, at 2 s each, which is all that others add. Spreading the traffic doesn't lower the number of crossings.
So little was gained, and I see no way to central PIBT's figures without coordinating robots in time.

| change, by itself | effect | kept |
| --- | --- | --- |
| Tolls by kind (along, across, against, turning), with a toll for turning in a busy cell | sorter, three seeds: 17,900 to 17,600 an hour, and 18,200 with twice the weights | between those |
| A berth costs through traffic about one step, and not three | the same: 17,600 to 18,100 | yes |
| Driving against any wide lane is cheap | the same: 18,100 to 18,500, and 1.5 s less route on Hallbrook | only for three cells straight into or out of a berth, where the gain is |
| A robot for which a parcel waits drives straight into the berth | 3 s less route; a saturated bay loads 5 to 9% less | only if it found no backlog at its last belt |
| A chute's line of up to seven cells along a shelf | overloaded chutes, three seeds: p99 delay 98 to 86 s | yes |
| Leaving a berth two cells straight on, after a backlog | the same: 86 to 80 s; 1% at a belt | yes |
| No toll on parking cells | 1% of a trip on solid-peak, where few park | no |
| Tolls that grow with the square of the flow; a made-up load of near chutes; larger random tolls; more or less patience; trying the line four places back | nothing, or worse | no |

A saturated bay loads 1,030 to 1,090 an hour. By calculation 1,240 is possible. The rest goes where loaded robots cross those that come in. Settling ties by radio was not tried.

## Cost
The search was 37% of the benchmark's time. A heap in an array, and counting a route's corners once, took solid-overload from 25 to 16 s.
Scoring a bay's shapes as they are found took the layout of sixteen halls from 1.9 to 1.0 s, with the same bays.
