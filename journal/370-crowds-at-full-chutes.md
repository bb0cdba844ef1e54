# 370. Crowds at full chutes

season.toml broke promise 8 on each of three seeds: a carrier stayed within 15 m of a full chute for a minute, while another of its chutes was open.
A seed takes 50 CPU minutes. So we cut a strip of 52 by 100 m from Hallbrook, with 120 robots, about 1,400 parcels an hour for the busiest destination, and chutes that hold 30. That takes 100 s.
We measured every such *stay*, with no excuse for faults, and not only those of over a minute.

## Causes
A plain visit, with nobody in the way, already takes 25 to 35 s. Any of these could double it.

- A carrier in the line waited for its turn to be sent on, which takes 25 s for the seventh.
- One that heard the news asked at the nearest chute, which is in the same aisle, or behind the same shelf. So did all the others.
- Its way to the new chute often led back through the crowd.
- While two of a destination's chutes are full, 25 to 35 carriers gather at the third. When that fills too, they jam the crossing for a minute.
- While all were full, carriers waited beside theirs, and it could tell them only one at a time that another had been emptied (bug 971). We had suspected this, but it is the rarest.

## What each change gained
Each row adds to the one before. These are the stays of over 40 s in 480 s, and the longest.

| | seed 14110 | seed 14112 |
| --- | --- | --- |
| before | 14, 62 s | |
| ask, and wait, at a chute that is 20 m off; the ledger says whether the chute that it names is blocked too | 5, 51 s | |
| leave the line on the news, and keep 20 m from every chute that it has left | 0, 38 s | 8, 52 s |
| leave at once on finding the line full | 0, 35 s (by second 390) | 11, 77 s (by second 420) |
| tell others of a full line, and route round the chutes that it has left | 0, 40 s | 0, 35 s |
| the two mends below, and robots that leave any jam sooner | | 1, 55 s, behind a stopped robot |

The fourth row was a wrong guess: leaving sooner is no use while others keep coming. The two changes of the fifth were not measured apart.
They cost about 2% of the strip's deliveries, since a line can now run empty: 22 parcels for one chute took 201 s, and 165 s before.

Two faults showed later. A carrier that kept clear of a crowd waited beside another of its own chutes, which it didn't know of, so the grant now lists them.
And a slow one in a maze was always late for the line, and left to ask until it was taken for lost (seed 500042474). It now gives way for 150 s at most.

We did not let a carrier drive straight to another of its chutes. That would save the question, but the other may be full too, and the ledger would await it at the wrong place.

## At full size
These runs have the code of the fifth row. Their views were not kept, so promises 2 to 5 could not be judged.

| run | promise 8 | longest stay of a robot that had not crashed | besides |
| --- | --- | --- | --- |
| season, 14101 | kept | 45 s at most | belt wait p99 28.2 s; a stand of 62 s after the load had ended, against promise 7 |
| season, 14102 | kept | 47 s | belt wait p99 25.3 s |
| sort-overload, 13601 | kept | 44 s | 15,934 an hour, where three seeds had averaged 16,337 |

## Parcels that were given up needlessly
- **Bug 970.** The only capable robot could neither send nor hear. It went to look at a station that it had not heard, stood behind an idle robot, and so never got the dock link that ends a search. It now goes on after 45 s.
- **Bug 980, seed 500040090.** The dock was at the end of a passage, with no line. The robot that could not take the head made way, and was back within 15 s. The capable one needed 40 s for each try, and always found it there. A robot that makes way at such a dock now rests first.
- **Bug 980, seed 500040051,** is still open. A split of the wire lost the answer that sent the carrier on. The ledger gave it up 46 s later, with `give_up_s` at 28, so it could equally have taken the carrier's chute for gone.
