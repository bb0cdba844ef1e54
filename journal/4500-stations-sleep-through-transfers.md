# 4500. Stations sleep through transfers, and wait for late robots

## The problem
While an award waited for its vehicle, a belt took a whole turn every 10 ms and asked 40 times a second, and a chute took one every 20 ms. An award was called off after 0.25 s, a loading after 1 s, and a robot counted as gone after 1.6 s. So stations took the processors from robots that were late for want of them, and then began their transfers again. A healthy lift also cost twelve `Go` signals and twelve answers, each with a turn.

## The design
- **One place has the waits.** `transfer/dock_delays.py` keeps the last eight round trips. Patience is three times the longest, from 0.25 to 3 s. A repeat waits for the shortest of the last three, for a tenth of the patience, or for half the time so far, and for 1 s at most. A robot's presence and the wait for `Confirmed` grow by the same patience. A chute also learns from a robot that is late before it has been asked anything.
- **A station sleeps** until `asks_again_at` or `quiet_until`. A signal wakes it, and so does its hardware's driver, which had woken only chutes. What gives no event is polled at 50 ms, and then ever more slowly, to 0.25 s.
- **An order rests** from the first `Begun` until the lift is overdue, since the vehicle tells of the end unasked.
- **A late ticket counts,** and repeats carry the ticket. Before, each repeat drew a `Ticket`, and each of those another `Ask`.

The lives of a ticket and a hold, `QUIET_S` and the verdicts are as they were. A `Held` still counts for only 2 s on a prompt link. On one that has been measured as slow it counts for up to 2.9 s, which is within its hold.

### Why resting loses no evidence
| what the reminders gave | what gives it now |
| --- | --- |
| each state of the belt's sensor | its driver wakes the station at every change, and when it fails |
| that the driver hangs | the station wakes when the last reading would become stale |
| the vehicle's warning that the belt is unread | that ends the rest, and so does a passing |
| that the vehicle is still lifting, so a count at a chute may be a stray | the vehicle counts as heard until the rest ends, and is asked from then on |

The last one makes a station wait up to one lift longer for a robot that has died in it. An `Ended` that is lost is asked for 0.125 s after the lift should be over.

## What it gains
One healthy parcel, on virtual time:

| | before | after | the least |
| --- | --- | --- | --- |
| a belt's turns for signals and the transfer's timers | about 27 | 5 | 5: `Ticket`, `Held`, `Confirmed`, `Begun` and `Ended` |
| all its turns meanwhile, with the ledger's | 47 | 26 | |
| a chute's steps during the visit | 32.5 | 9.5 | 7 |
| signals that both stations send | 29 | 7 | 7 |
| the vehicle's steps in both transfers | 31 | 13 | |
| a belt's calls to its sensors; a chute's | 314; 151 | 59; 21 | |

The rest by itself brought the belt's calls to 125. Looking only once in each turn of a rest brought them to 59. In a real run each is a call to the world's process.

Forty robots that get a processor only once in a period, with 44 parcels in 200 s. Each cell is before → after, of one run. These are of a first version, whose repeats were somewhat quicker.

| period | loaded | awards | loadings called off | induct stations' turns | `Ask` signals at belts |
| --- | --- | --- | --- | --- | --- |
| prompt | 43 → 43 | 44 → 44 | 0 → 0 | 8,629 → 7,647 | 88 → 88 |
| 0.6 s | 43 → 43 | 209 → 60 | 0 → 0 | 20,451 → 9,047 | 3,118 → 367 |
| 1 s | 41 → 43 | 342 → 61 | 28 → 0 | 35,590 → 9,479 | 6,880 → 386 |
| 2 s | 18 → 37 | 1,309 → 75 | 27 → 2 | 96,362 → 10,909 | 22,842 → 568 |

So a late robot still costs its station more turns than a prompt one, but the excess is 4 to 12% of what it was.

700 solid robots on 3.5 cores, with 0.8 from second 25 to 65 (`benchmarks/scarce_sim.py`), from second 70 to 110, when about 170 parcels come:

| seed | loaded | breaches | turns a second; cores of induct stations |
| --- | --- | --- | --- |
| 831 | 39 → 209 | 242 → 144 | about 1,000 → 340; 1.9 → 1.2 |
| 832 | 42 → 203 | 212 → 213 | |

So the belts catch up, but agreement does not recover by this alone. **During that shortage nothing is loaded, before or after:** round trips take 9 to 17 s, and a ticket lasts 3.

The same hall ran once each as real processes, on four cores of a busy machine, with seed 833. Neither collapsed, and both loaded as many. After the shortage the old code broke promises 109 times and the new 31, and the allocation p99 from second 95 on was 5.4 and 1.3 s. The new code already had some other gains, so that is not this change alone.

## Options that lost
- **Ask for the hold first, and award once it is given.** A parcel that is only offered while its robot is asked would be listed at once, so the auctioneer would need a reserved state, and its untold award already is that. Asking both robots at once would leave the loser refusing other parcels for 3 s.
- **Only slow the polls down,** as a first spike did. That leaves the reminders of healthy lifts, and the chutes.
- **Skip `Confirm` after a quick commit.** It would save a round trip, but it is what tries the robot's disk. Not built.
- **Forget round trips after a minute.** A quiet belt then met every late robot unprepared, and an old estimate costs little.

## Wrong guesses
- That every repeat could slow down. A `Go` with a new ticket waited for the next repeat, and the ticket ran out on the way, for ever. It now goes at once, but at most four times a second.
- That the shortest round trip could pace repeats alone. A starved robot sometimes answers at once by luck, so the patience now sets a floor.
- That the longer wait for `Held` was all that bug 510 needed. The first `Ticket` came after its nonce had been replaced, and `Confirmed` after the call-off.

## What the change of timing showed
Fuzz seed 860770145 again shows the open bug [1653](bugs/1653-a-belt-forgets-a-pick-that-it-has-seen.md): its station is down for the whole pick. A story of one towed robot had met its deadline by luck, and the old code missed it with 8 of 26 other draws of the vehicle's delays.

## What is left
The first late answer at each station still costs a call-off or two. With round trips over 1.5 s the hold lapses before `Go`, and is renewed, which takes two more.
