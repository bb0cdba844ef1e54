# 4520. A late fleet is told less

## The problem
After a shortage of processors, a fleet had a backlog, and the backlog kept it late. Each listed parcel cost heartbeats, ties and corrections. Late heartbeats let claims lapse, lapses drew bids, and each bid cost a dozen reviews.

We counted every record by its writer, for 700 robots on priced processors ([4400](4400-scarce-processors-in-the-simulator.md)), 15 to 45 s after 40 s on 0.8 cores. The figures are a second.

| listings; closes | reorders; ties passed on after them | direct bids; corrections | reviews for a bid |
| --- | --- | --- | --- |
| 4.5; 5.3 | **20; 8** | 5; 2 | 65 to 190 |

So most records were not the backlog's upkeep, as we had guessed. They were stations rewriting the order of arrival, five times for each loading.

## The design
**A station writes by how late news is** (`bidding/lateness.py`). It averages gossip's measure and its own waits over 1.5 s. In a saturated simulation that measure was within about 0.3 s of the time that a name really took to reach 98% of the nodes.

| news is late by | a station |
| --- | --- |
| 0.7 s | corrects no order, and lists a backlog in turns of 27 parcels a second for the site. Only the first parcel of a kind is listed without a bid. |
| 1.5 s | lists nothing, except one parcel of a kind that has waited two minutes. A robot's bids wait too. |
| 3 s | begins a new epoch, which ends its claims and their heartbeats with one record. |

The turns halve every 3 s once the fleet is prompt. A backlog also waits up to 3 s at the first late step, since nothing depends on it.

**Reorders are earned.** Each loading earns two, and a station saves up to six. With three or fewer, it names only the first robot and those that have a place in the line. So ties go with loadings, and not with the backlog.

**A withdrawn parcel is left to its station** for 2.5 s or more, which ties it anew with one record. Robots bid only after that, with back-offs eight times as long. So do those that would outbid a claim.
A claim that lapses is treated alike, and is left for four times the lateness more, since its heartbeat may be on its way. That came last, for a storm of 200 bids a second on nine machines, and was tested only in a story.

**A waiting bid causes a review only if its parcel is still open.** Before, a robot that had planned a bid made the review, whatever it had heard since.

## What each part gains
These are single runs. A *burst* is 150 parcels on 700 prompt robots, counted over the next 35 s.

| part | run | before | after |
| --- | --- | --- | --- |
| writing by lateness | 300 robots, 30 s on 0.33 of 1.5 cores: breaches of promises 3 and 4; the last began in second | 117; 90 to 95 | 26; 30 to 40 |
| fewer reorders | burst: reorders and ties passed on, a second | 17 | 7 to 10 |
| withdrawals, and open chances | burst: direct bids; reviews for a bid, a second | 1.2; 65 | 0.3; 25 |
| all three | moving-storm.toml: direct bids a second during the split; claims kept; longest disagreement | 28; 0.90; 0.83 s | 11; 0.92; 0.84 s |

On 300 healthy solid robots and six seeds, 0.89 of claims were kept with earned reorders, and 0.87 with unlimited ones.

## As real processes
700 robots on four cores were held to one from second 25 to 65. These runs also had the changes to docks, gossip, stations and robots, so the gain is not this design's alone. Before, three runs of four stayed collapsed.

| seed | breaches, all before second 70 | from second 95: parcels that came; loaded; refused | allocation p50; p99 |
| --- | --- | --- | --- |
| 11 | 25 | 66; 99; 0 | 0.33; 1.17 s |
| 12 | 44 | 55; 93; 1 | 0.33; 1.03 s |
| 13 | 46 | 56; 94; 1 | 0.39; 0.94 s |

## What failed, and wrong guesses
- **Limits of 0.3, 0.7 and 1.5 s.** A saturated fleet runs well at a lateness of 1 s, with no disagreement over 1.4 s. With those limits it emptied and refilled its table every ten seconds, and allocation took 7 s in place of 0.8.
- **A window that is clocked by a station's own records** was not built. One record in flight for each of 120 stations is still six times what arrives, so the window would never bind. And a fleet without waves has no acknowledgements.
- **Leaving a withdrawal alone only while its station had lately been heard.** Far robots then bid first, near ones outbid them, and reviews trebled.
- **Letting claims lapse by the clock in an overload,** in place of the new epoch, so that all views change at once. It left 13 breaches against 12. Most are of records that were written in the 4 s before the station knew.
- **Keeping an award out of the station's view** while the fleet is late. The station must name its robot before the belt is ordered, and one call both asks and orders. An award is only told later, by twice the lateness, and not at all in an overload. Telling it after 2 s in any case made several times as many breaches.
- **Turns on common ticks,** so that listings share a flood. That saved robots a sixth of their work in a flood, but no breach.

## What is left
Names that are in flight when a deep shortage begins still break promises 3 and 4, about one for each parcel that was listed then. At full size, a shortage of 30 s left 113 and 178 breaches of promise 4, against 192 and 188 before, the last within 6 s of its end. More of them came late in the shortage, which we did not trace.
Heartbeats still grow with the robots that hold a claim, until the fleet is overloaded.
