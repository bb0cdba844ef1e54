# 18. Checking generations

We argued the protocol through on paper, wrote the code, and wrote the model after it, which is the wrong order. The model found no fault in the design.
The faults that were found are in [entry 16](16-generations.md); all but one were of liveness or reporting, which the model leaves free.

## The model
`ledger.pml` takes 90 million states with three replicas, so six would be out of reach there. We split the claim. `tests/induct/generations.pml` checks that what is committed
is in every later generation, and that what an established generation left out is in none. `ledger.pml` is unchanged: it checks what is said about a parcel, with the quorums of a three-station site.
Nothing checks mechanically that the two fit together.

The first version did not finish in 40 s at its smallest size, though it kept like replicas sorted. Two things made it small. A crash that keeps the disk can be left out, since a silent replica can do all that a restarted one can.
And thanks to the confirm round, gathering a quorum can be one step; `STEPWISE` drops that shortcut to check the round itself. A lost disk goes back to the very start, unnoticed.

    spin -DMOVED=1 -a generations.pml && cc -O2 -DSAFETY -DNOREDUCE -o pan pan.c && ./pan -E -n -w26

| replicas | that move | proposals | disks lost, at once and in all | also | states | errors |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | | 3 | 2, 3 | | 14,378,499 | 0 |
| 6 | 1 | 2 | 2, 2 | | 26,808,042 | 0 |
| 6 | 2 | 2 | | both retired, and still running | 5,604,987 | 0 |
| 6 | | 1 | 2, 2 | stepwise | 20,924 | 0 |
| 5 | | 3 | 2, 3 | | 2,405,658 | 0 |
| 5 | 1 | 2 | 2, 2 | | 5,723,034 | 0 |
| 5 | 1 | 3 | | | 12,507,475 | 0 |
| 4 | | 2 | 2, 2 | stepwise | 207,433 | 0 |
| 3 | 2 | 3 | | | 3,575,584 | 0 |

A whole move, a stale proposer and lost disks all at once did not fit.

Six planted bugs are each caught. In the quorums: committing on three, and recovering from one too few. In a change of replicas: no joint generation, and dropping the old replicas before the
joint one is established. And no confirm round, and joining the rows of all generations. So is a third lost disk, which shows that the bound is tight.

It leaves out founding, the notes of where a ledger went, reads, and the noticing of lost disks.

## The real code
- **The explorer** has a story in which a mirror of seven stations is cut off and replaced, and the owner's disk then goes back. Each point of the move is struck with each fault, a second lost disk among them.
- **Ordeals** (`python -m tests.ledger.ordeal 2000 600`): eight stations on a bad wire, with crashes, two lost disks at once, partitions, rash retirements and changing hosts. All 600 pass, with 81,752 generations,
  13,474 moves and 1,306 times two disks lost at once.
- **Ordeals are poor at finding planted bugs.** With five replicas, 40 of them caught a commit quorum of two in six, kept rows in one, and a missing joint generation in none. Those need a split at one exact moment.
  So each has a story written for it, and `tests/ledger/test_planted_bugs.py` shows that the story fails without the rule.
- **The fuzzer** now draws up to seven induct stations, and loses two disks at once on fixed sites of five or more. Its first run on a changing site failed 18 seeds of 1,500. Most that we opened had one station in the plan and more in the world,
  so that the fuzzer took a lone station's disk, which is beyond the bound. It now counts the plan's stations.

## The checker
It can no longer work out a ledger's replicas, so it reads the stations' notes of them. That would let a station buy excuses by keeping too few, so on a site whose plan never changed, a ledger that had 10 s to grow is judged as if it had.
It is stricter than before: with five replicas or more, neither one dead station nor two lost disks excuse a 503.
