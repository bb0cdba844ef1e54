# 01. What we read, and what we took from it

We read the code of zehuilu/CBBA-Python (`lib/CBBA.py`) and of Shreyas0812/GCBBA-Warehouse-System
(`gcbba/GCBBA_Agent.py`). The papers themselves were not to hand: CBBA's rules are known to us through the
first, which follows the paper's Table 1 entry by entry, GCBBA's through the second, and the rest through
summaries. No code or text was copied. This entry has no measurements of ours; 02 has those.

## The family

**CBBA** (Choi, Brunet, How 2009) alternates two phases. Each agent greedily adds tasks to an ordered bundle,
bidding the marginal gain of the best insertion into its path. Then neighbours swap three vectors: winning
bids, winners, and when each agent was last heard of. A 17-row table says whether to update, reset or leave
each task. An agent that is outbid releases that task and all that it added later, since their bids counted on
it. With diminishing marginal gain, it reaches what a central greedy algorithm would, in at most
tasks x diameter rounds. **Bid warping** (Johnson et al. 2012) gets convergence for any score: choose by the
true score, but never bid above an earlier bid of the bundle.

It assumes rounds, one clock, links that lose nothing, a list of tasks that everybody knows, and messages of
any length. Hallbrook has none of the five. Each of the three failures that the hub fears comes from one of its parts:

| part | failure |
| --- | --- |
| every message is the whole state, robots + tasks long, and news moves one hop a round | rounds blow up |
| everyone bids for the same best task, and a loser releases its bundle's tail | cascades |
| who is right is decided by comparing times of hearing | merge storms under skewed clocks |

**ACBBA** (Johnson et al. 2010) and **ED-CBBA** (arXiv 2509.06481) drop the rounds. A bid carries its own
time, and a node speaks only when something has changed or a neighbour is wrong. Silence can't be told from
loss, though, so on our links they need repair added.

**CBBA-PR** (Buckman et al. 2019) meets a new task by releasing only a few of the lowest bids, not whole
bundles, and so bounds how much is replanned.

**GCBBA** (Kha et al. 2025) lets each agent add one task an iteration, then runs 2 x diameter rounds of
consensus, so that fewer bids are built on one that is about to lose. A chain of diameter + 1 flags detects
convergence.

**LCBA** (Raorane 2026) is the local-subgraph variant: GCBBA within each connected component. In the public
code one process runs all agents. Each is handed the task list, the whole link matrix and the diameter, and
an orchestrator restarts the auction. In several rows of its table a tie is broken by the id of the neighbour
that relayed the bid, so two robots can settle one tie differently.

## What the default strategy takes

| from | we take | why |
| --- | --- | --- |
| CBBA | a winning bid and a winner for each task; greedy ordered bundles | small state that any node may forget and learn again |
| CBBA's table | only its purpose. Merging is a max over (round, bid, robot, expiry) | a max is commutative, associative and idempotent, so loss, reordering and a reunion are one case, and no wall clock is compared |
| ACBBA, ED-CBBA | messages that hold only changes | the airtime cap: the whole state is several frames |
| CBBA-PR, nearly | short bundles that are re-priced when a lot is lost, not released | one lost task should cost only what depended on it |
| GCBBA | the lesson that bidding less, and later, settles sooner; not its rounds, diameter or flags | our groups change many times a minute, and no robot knows their size |
| LCBA | each connected group works alone | it is the idea that we start from, and needs no code: a node merges what it hears |
| LCBA's mistakes | ties go by the bidder's id; nobody waits for, or announces, convergence | a relay must not change the result, and a lone robot always looks converged |

None of them keeps a parcel from being carried twice: across a split, two claims for one task are correct
behaviour. So safety is not in the auction at all, but in the station's one-time token.

`--strategy cbba` is the first paper as nearly as this world allows; 60 says how near.
