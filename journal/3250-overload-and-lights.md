# 3250. An overloaded floor, and robots that ran red lights

## The sorter with two load positions
Its deliveries fell from 391 a minute to 268, under the 287 of one position, and it had 39 long stands. Navigators alone, with tours of two parcels, fell in the same way on the same seed (416 to 269). There were two causes.

- **Carriers that a busy chute turned away drove round in its aisles.** The floor has three parking cells. At the end 94 of 500 robots were leaving a jam or resting, all among the chutes. The busiest chute was offered 14 parcels a minute and served 7.
- **The long stands came after the load had ended.** Some 450 idle robots all drove to those three cells, in one corner. A whole run with `central` had 24 stands, all from second 816 on. The 18 that its report lists lie in that corner.

Now a robot that finds no parking waits on *quiet* road, which is the three tenths that guidance uses least. The further that is, the longer it stays. Only floors with 300 such cells have any.

### What each rule gained
These are navigators alone, in deliveries a minute from second 120 to 480, on three hard seeds. Each of 42 runs drew all rules at random, and a regression gave their effects. Without any, the figures were 348 deliveries and 22 robots with a stand of 45 s. The standard errors are 4 and 2.

| rule | deliveries | stands of 45 s | kept |
| --- | --- | --- | --- |
| Long rests are taken on quiet road. | +17 | -5 | yes |
| Rests after a second jam last 40 to 100 s. | +8 | -5 | as eight times the drive to quiet road, up to 90 s |
| A robot in the way costs 6 s from the start, and not 3. | +9 | -3 | yes |
| The head of a line in a lane waits 9 s longer. | +5 | -4 | yes |
| After a tour with jams, a robot fetches no parcel for a while. | -2 | -10 | from the second jam on |
| A robot in a crowd leaves after 15 s, and not 8. | +10 | +4 | no |
| A robot leaves a jam towards its goal. | +9 | +5 | no |
| A jam near its chute counts as a refusal. | -3 | -5 | no |
| Rests grow faster with refusals. | +4 | -2 | no |
| A robot waits longer at a line's tail. | +1 | -1 | no |

The others were measured in plain runs of two seeds.

| rule | without it | with it |
| --- | --- | --- |
| Only five robots for each parking cell look for one, by lot (robots with a stand of 60 s after the load). | 47 and 49 | 0 and 0 |
| A trip that has taken four minutes has *precedence*, and its robot rests no more (deliveries in the last three minutes of the drain). | 8 and 7 | 0 and 1 |
| A robot's rest doubles with each jam of a trip (share of 29 hard grids' runs with a stand of 60 s). | 17% | 11% |

An empty robot that joins a belt's line now has 12 s of patience, until three others have been in its way. In season.toml that cuts the jams that are left from 0.61 to 0.48 a parcel. With 15 s they fell to 0.35, but a herd at one belt then had seven times the stands of 30 s.

### What failed
- **Stronger or weaker guidance, dearer or cheaper turns, and more patience before a detour** all gained nothing, or lost up to 15%.
- **Calling 45% of the road quiet** took in some aisles, and lost most of the gain.
- **Sending idle robots to quiet road too** crowded it, and tripled the stands of 45 s.
- **Fewer robots** are no cure. With 300, the busiest chute still serves only 10 or 11 parcels a minute, so carriers for it pile up for as long as the load lasts. Only loading fewer parcels for that chute would end that, and it has not been tried.

## Lights
Tracing every entry on red showed [bug 3251](bugs/3251-a-long-red-was-run.md). These are the longest trips in 900 s, by regressions of 72 to 90 runs.

| change | a door, 12 robots | bug 2032's cross |
| --- | --- | --- |
| A door with two mouths has greens of 20 s, and not 15. | -41 s, and 5% more trips | not applied, since +6 to +72 s |
| A robot that is not alone heeds a light for four periods. | -8 s | -25 s, within the noise |
| An older ticket comes back up to 20 s sooner. | none | -20 s, within the noise |
| Three more seconds to clear the passage (not kept). | +8 s | +51 s |

A robot that starts beside another also heeds lights from the start, and one that is blocked on a mouth backs off sooner. That cut the longest stand of six robots at a door from 65 to 53 s.
A line that a whole green has not moved now always counts as dead. Before, a robot far back in it was sent away first, again and again.

On 12 fresh seeds, the door's longest trip fell from 194 to 119 s on average, and from 277 to 154 s at worst, with 11% more trips. The cross's fell from 301 to 279 s, and three seeds still took over 300 s.

## Precedence by radio: no gain
We tried priority inheritance, as in PIBT, with a perfect radio of 15 m. A robot that had got nowhere for some seconds announced its cell, its next five, and since when. The table has the change in a floor's longest stand, which was 46 s on 29 hard grids and 57 s on 32 hard LIF layouts. Each of 610 runs drew all rules at random, and the standard errors are 0.8 and 1.6 s.

| rule | grids | tracks | trips |
| --- | --- | --- | --- |
| Routes avoid the cells of those that call. | +0.4 s | -0.8 s | +2 to +3% |
| They avoid the way of one that has waited longer. | -0.2 s | -0.3 s | none |
| A robot stops short of that way. | +1.1 s | -1.5 s | -4% |
| One that stands on it inherits the precedence. | -0.7 s | -0.5 s | +2% |
| The longest waiter keeps its route. | -0.6 s | -1.7 s | none |
| Robots stay away from two or more that call. | -3.8 s | -3.9 s | -13 to -25% |

So no new frame was built. A slow vehicle needs 3 to 4 s for each cell of a queue, so a crossing with 15 of them takes a minute to clear in any order. The prototype was a rough one, and is not in the history. Tickets were not tried by radio.

## Small floors
They are as before. On 84 fresh grids and 45 fresh LIF layouts with navigators alone, 2 and 6 had a stand of 60 s, where 2 and 8 had one. The trips were within 1%.

## Whole simulations
None of these broke a promise, gave a parcel up or had a long stand. The earlier figures are those of [1702](1702-the-scenarios-after-the-fixes.md), [2720](2720-did-the-changes-add-up.md) and [2840](2840-filling-robots.md).

| run | seed | deliveries an hour | earlier |
| --- | --- | --- | --- |
| sorter with two positions, not drained | 325001 | 25,886 | |
| sorter with one, not drained | 325001 | 17,280 | 16,954 to 17,871 on other seeds |
| sorter with two positions and `central`, drained | 901, on which the rules were tuned | 24,257 | parcels were given up |
| narrows | 170001 to 170003 | 3,660; 3,775; 3,740 | 3,630; 3,720; 3,680 |
| solid-overload, cut to 160 s | 272001 | 11,385 | 11,160 |
| solid-peak with every robot's radio mute, drained for 120 s | 325002 | 9,360 | |

The auction's run of seed 901 with two positions was stopped after 420 s. In minutes four to seven it delivered 441, 395, 379 and 367 parcels. No run of the auction with two positions has been drained. With navigators alone, 2 of 500 robots still had a stand of about a minute in one of two such runs.
