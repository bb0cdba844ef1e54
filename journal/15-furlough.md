# 15. Restarting beside a dead mirror: built, and taken out

The *furlough* below is commit d819c64 (with fad2371 and 2e14a2b). **It is not in the product:** see the last section.

[The audit](90-audit.md) found that one dead station can stop two healthy ones for five minutes: it dies, they restart with their
disks kept, and they wait until it is retired. [Entry 10](10-ledger.md) had called that the price of disks that may be old.
Call the station S, the mirror that answers A, and the silent one B.

## What is impossible
Suppose that S may settle a value with B while A is away. Take two runs that are the same until A is parted from both.

1. B dies. S restarts with its disk kept.
2. S and B settle the cancellation of a parcel, and B tells a client. Before it can divert the parcel, S restarts with its disk as it
   was at the parting. B is cut off.

One disk at most was lost. In both runs S has the same disk and the same belt, and A has heard the same. So S does the same, and in
the second it hands out a cancelled parcel. With a task that was saved and then picked up in place of the cancellation, S would answer 404
for it, or 201 to the same id with other contents. So neither the belt's scan nor "new ids only" helps: S can't know which ids are new.

Hence **at any moment S may either be able to work with B alone, or to restart without B, but not both.** All that is left to choose is when it is which.

## Options
1. **Always the first.** What we had.
2. **Always the second,** by writing to all three. Then any one dead mirror stops the station.
3. **A lease:** A vouches that S had no time to work without it. That covers only a restart shorter than the lease, with A running, and rests a right answer on clocks. Not built.
4. **Other stations as witnesses.** The bound says nothing of their disks. Not built.
5. **The first, until B has been silent for a while; then, by agreement with A, the second.** Built: a *furlough*.

It is a trade. A mirror that crashed needs both others to return anyway, so there it costs nothing. One that was only paused or cut off now needs them too, and
if one of them has died meanwhile the ledger waits for a retirement that it used not to need. But a death opens a window of five minutes for any restart, and a pause only one of its own length for a death.

| `furlough_s` | refused by living stations, of 9,984 tasks | runs better, worse | 503s in 246 fuzz seeds | seeds better, worse |
| --- | --- | --- | --- | --- |
| never | 374 | | 141 | |
| 15 | 102 | 19, 0 | 142 | 0, 1 |
| **5** | **81** | 19, 0 | 141 | 6, 3 |
| 2 | 81 | 19, 0 | 150 | 11, 6 |

On the left: `sim` with the shipped patience, six stations, 1,800 tasks an hour for 600 s, seeds 0 to 39. One station dies at 150 s, and chaos.toml's five faults of induct stations strike at random times.
On the right: those of seeds 60,000 to 62,999 that have three stations, two outages among them, and a furlough at 2 s. We had expected a gain there too. There is none, as the fuzzer retires a station after 30 s, and its client tries for as long.
5 s is the longest that we tried at no loss. No promise was broken in any of these. The checker has been told of the price: a mirror's return from an absence of `furlough_s` counts as a start.

## Checking it
`ledger.pml` with `-DFURLOUGH -DLIVES=1` may send a mirror on furlough at any time, and a lost disk may come back saying "granted".

| keeper crashes | retirement | states | errors |
| --- | --- | --- | --- |
| 1 | | 21.9 million | 0 |
| 2 | | 127.6 million | 0 |
| 1 | yes | 100.3 million | 0 |

It catches four planted bugs: granting while rows differ, showing the absent mirror a row, letting it catch up, and recalling it alone. The first survived until the model could
send a head without its one row. The model has one furlough; that numbers keep several apart is left to the *ordeals* of `tests/induct/test_furlough.py`, in which the real keepers are parted and crashed at random. Those
catch a start that does without any silent mirror, but in 300 seeds not the recall alone. The explorer has a story `furlough`.

## What the ordeals found
- **An older bug, which could shut a ledger within the bound.** A keeper that was catching up kept the first answer to its roll call for as long as it waited for the second. By then the first to answer had
  made good a lost disk and the other had lost its own, which counted as two at once: 503 until an operator came. Had the second loss gone unnoticed, the good copy would have been ignored. Whoever answers first is now called again,
  at one round trip a start (`test_two_losses_within_one_long_catch_up_of_the_third_keeper_are_not_two_at_once`).
- With `furlough_s` under a second, a mirror that was catching up was sent away again between any two of its questions, for ever. The setting is now at least 2.

After these, ordeals 2,000 to 4,999 pass, with 2,617 starts that did without a mirror.

## Why it went
It is safe within the bound of one lost disk. But the promises also say what happens beyond it: the stations "say so and refuse to guess". A reviewer who had not written it found this story.

1. Disks are backed up during a furlough of B, and the furlough ends. A task is saved and cancelled, and B is cut off.
2. S and A both come back with those old disks. To them it is the furlough still, so they start without B.
3. S answers 404 for the task, then 201 for its id with another eject station, and the ledger is never marked damaged.

Without furloughs S waits for B, whose disk shows both losses. No code can tell that story from a fair restart. So the choice was between 293 fewer refusals in 9,984 beside a dead
station, and never a wrong answer while one good disk is left. We keep the second. The model didn't show it, because we had only asked it about one lost disk.

The second roll call stays. A retired mirror is still not replaced: eject stations, robots and clients all find a ledger's keepers from the site's plan, so that would take a plan that changes while the site runs.
