# 3120. Promise 8 in an overload, and catching up afterwards

**Promise 8 broke only by its clause "passed over", which is a delay.** The checker is right, and no run here showed a wrong outcome. The delay is not fixed, and stays a part of [bug 730](bugs/730-too-few-processors.md).

## The problem
Two overloaded runs of three-seasons.toml [broke promise 8](2920-three-seasons-whole.md), and their histories were not kept.
Our first guess was a race between a chute's sensor and an order to unload. Reading the code showed none, and no run showed one.

## The trace
| real run | promise 8 | belts with such a parcel that had logged `dock_link_slow` |
| --- | --- | --- |
| 500 robots on Hallbrook, two cores, one chute full | passed over, 189 times | 33 of 34 |
| 300 robots, likewise | passed over, 107 times | 21 of 21 |
| three-seasons.toml, seed 312012, with busy loops on 18 cores for 35 s | 173 times; the 20 that a report lists were all passed over | not counted |

A robot that is short of processor time answers a belt's signals after 1 to 4 s. A loading takes four answers in a row, each within 1 or 2 s, since a vehicle holds still for only 3 s. So the belt loads little or nothing, and names the slow link as its fault.
The checker sees a parcel wait for 30 s beside an idle robot. It judges that only while some chute is closed, which in three-seasons.toml is nearly always. That is why other overloaded scenarios never showed it.

## Asking a slow robot less often
A belt repeats its question 40 times a second, and polls 100 times. We let both slow down to a quarter of the wait so far (commit 9825e8b1). Each row is one run of 130 s on two cores.

| | parcels loaded | passed over | cores of induct stations |
| --- | --- | --- | --- |
| 500 robots: before; after | 52; 40 | 189; 228 | 0.99; 0.99 |
| 300 robots: before; after | 80; 106 | 107; 71 | 1.03; 1.03 |

It showed no gain, so it was left out. The stations' cost did not change, so polling is not what they spend their time on.

## A longer back-off before a bid
In an overload a parcel had up to 33 claimants, since a better bid took longer to arrive than any robot waited. Commit f683b226 multiplies the back-off by the round trip over 0.12 s, which only strain exceeds.

The runs are a hall of solid robots, with 24 parcels an hour for each robot, on three cores. All its processes were held to one core from about second 25 to 55. Each cell is the worst allocation of the parcels that came from second 105 to 120.

| robots; cores that they need | seed | without | with |
| --- | --- | --- | --- |
| 300; about 1.9 | 312021 | 0.49 s | 0.38 s |
| | 312022 | 0.42 s | 0.37 s |
| 400; about 2.4 | 312021 | 2.7 s | 0.37 s |
| | 312022 | 28 s | 0.65 s |
| | 312023 | 1.4 s | never |
| | 312024 | never | never |

The first two seeds of 400 robots looked like a cure, and the next two did not, so it was left out. Other work may have shared the cores in the last three runs, which took only 2.2 cores while overloaded. It deserves a trial on a quiet machine.
The hall of 300 robots had caught up within 20 s in all four runs. No run refused a task, but for those three, which refused 3 to 6.

## Three seasons does not catch up
In the run of the first table, which had commit 9825e8b1, stations stopped saving during the shortage. They were still failing to save some tasks 70 s after its end, and 593 of 2,070 got a refusal. Of the samples of induct stations, 59% had a thread that was blocked.
That is worse than [the earlier runs](2920-three-seasons-whole.md#strain). Here each busy loop was bound to one core and had a session of its own, so the shortage was probably deeper.
