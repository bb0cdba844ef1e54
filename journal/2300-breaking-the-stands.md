# 2300. Trying to break blind stands, stand-ins and the VDA 5050 driver

Each trial ran real processes from `skerry init`, with three induct stations, three chutes and up to three robots. Its virtual VDA 5050 vehicles had bodies and load sensors, and a pick got whichever parcel was first. A scripted person did just what `skerry status` and the refusals said. Each outcome was judged by where its parcel was.

## What broke

All three wrong answers came from ordinary work at the stand, and none from a crash. The fuzzer's person knows each parcel's attempt, and its parcels follow the order of saving by themselves, so it could find none of them.

| bug | story | runs | remedy |
| --- | --- | --- | --- |
| [2300](bugs/2300-told-to-take-off-a-parcel-that-waits.md) | A cancelled parcel is submitted again, and the stop says to take it off. | 1 of 1 | code |
| [2301](bugs/2301-two-tasks-for-one-parcel-on-a-stand.md) | A waiting parcel is scanned again, with a higher attempt. | 1 of 1 | code |
| [2302](bugs/2302-an-old-stop-seemed-to-end-a-new-one.md) | A word with an old stop's number seems to succeed. No outcome is wrong. | 1 of 1 | code |
| [2303](bugs/2303-an-unclear-answer-changed-the-order-of-a-stand.md) | A parcel whose submission got 503 is put on behind the next. | 2 of 2 | the manual only |

## What held

Fourteen runs of five minutes' load had two robots at one stand, with cancels and priorities. They drew 325 faults at the start, middle or end of a lift, of which a few did not apply to that lift. All 524 parcels got an outcome, 340 of them `delivered`, and none was wrong. These runs had `give_up_s = 60`.

| runs | faults |
| --- | --- |
| 4 | kills, orderly stops and pauses of a robot or a station; restarts of the broker or a vehicle; lost states; states that lack a field; failed picks that leave, lift or knock off the parcel; new plans |
| 10 | links that stall for up to 25 s; vehicles that are pushed in a drop, seen or unseen; parcels taken off a deck; restarts of a robot, the broker or a vehicle. In six of them the sensor lagged by 2.5 s. |

In three of the runs, the vehicles had a clock that stood still, and left `loads` out when empty.

These held in one run each:

- A robot is paused, killed or loses its files in a pick, or its vehicle is switched off, while another goes on at the stand.
- A batch of 20 is sent to a belt with room for 16.
- A head is diverted, with a redirect and a priority behind it, and the plan goes from `fifo` to `any` in the stop.
- A site is upgraded from 0.4.0 with a cancelled parcel and an urgent one on its stand.
- Two stand-ins run beside a real robot whose broker is down, and a robot is then added by the runbook.
- Two parcels are swapped, and the vehicles report barcodes.

## What is awkward, though no parcel goes astray

- If a trial becomes real while stand-ins carry parcels, the stand loads nothing after the person's word, since it waits for those tasks to end. `skerry status` shows only that they are overdue. The run was ended 130 s after the word.
- A vehicle that says `FINISHED` of a pick that got nothing holds its stand for `give_up_s`. `skerry status` names it, but counts it as estopped and as having a parcel.
- After a swap, the person is told to cancel the task of the parcel that is on its way to the reject lane. It then reads `cancelled`, though a robot has carried it.

Once, on overloaded cores, a station gave no clear answer for 30 s after its mirrors had been paused for 4 s. Its logs were not kept, and it did not recur in eleven further pauses.
