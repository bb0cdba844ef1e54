# 75. Requests that arrive after their client gave them up

## The problem
An audit cut the shipped client's link for 7 s, with no node fault at all. The client timed out, repeated its request and got an answer.
The kernel went on retransmitting the first copy, and delivered it seconds later. A task that had got 429 was delivered, a parcel went down
the wrong chute after an acknowledged redirect, and a cancel ended the next attempt. The station took every request to be recent. Its only
defence was to remember a 429 for one second. The fuzzer could not see this, because its requests arrived at once or never.

## Options
Only the last was built. The others were dropped on paper, for the reason given.

| option | why not |
| --- | --- |
| Remember refusals for longer | No length is enough, a restart forgets them, and a parcel could not be submitted anew meanwhile. |
| A deadline in the request | It compares wall clocks, and a copy can be late and still within its deadline. |
| Each write names the version that it replaces | A 429 has no row, so no version. Nor has a redirect that changed nothing. Each kind of write needs its own rule. |
| A client's id and sequence number, as in Raft's sessions | The table has to be replicated, a 429 would need a commit, and each run of the command line is a new client. |
| Make every answer end all older stamps | Two requests for different parcels would then collide, and a burst would take many round trips. |
| **A stamp from the station, compared for each barcode or node** | Chosen. [docs/tasks.md](../docs/integration.md#a-barcode-that-comes-again) describes it. |

Four details took thought.
- **The stamp has the random incarnation, not the epoch.** A lone station with an old disk uses an epoch a second time.
- **It is checked just before a change, not on arrival.** A copy that waits inside the station is then covered too. A repeat that changes nothing
  gets its 200 or 429 in one round trip, whatever its stamp.
- **A 412 or a 503 makes nothing stale.** Otherwise two live clients could refuse each other's writes for ever.
- **Reads make nothing stale, except for a 404 at the task's own station.** Otherwise a client that polls faster than another's round trip would keep it
  from ever cancelling. The first version left out the 404 too. But `skerry cancel` reads first, so it could say "no such task" of a parcel that a late copy then saved.

The first version kept a note for each of the last 4,096 subjects, with a rule for those that it had forgotten. The soak test saw that table grow, as it would have for half a day.
Hashing subjects into 512 buckets needs no forgetting, and a collision errs on the safe side.

## What it costs and what it catches
On `skerry sim scenarios/small.toml` with seeds 7501 to 7503, each station that had tasks answered 412 exactly once, to the client's first write.
Belt wait p99 was 13.4, 31.4 and 29.2 s before, and 7.7, 29.9 and 28.6 s after, which is the noise of so small a run. No full-size run was made.

The fuzzer now holds back submissions, cancels, redirects and priorities in half of its seeds, for 3 s to 4 minutes (`fuzz/late_copies.py`). The checker had to
become stricter: it had allowed the chute of any unanswered redirect, even after a later one was acknowledged. With the stamp's check taken out,
29 of seeds 0 to 99 fail: 10 pick up a refused task, 9 use the wrong chute, 15 cancel a later attempt, 10 undo a priority, and 5 carry a task twice,
because a late submission came after the task had been pruned. Nobody had reported that last one.

`skerry fuzz --first 9200000 --seeds 3000` passed 2,998. Late copies reached a station and were answered 18,377 times: 9,739 submissions, 4,017 cancels,
3,815 redirects and 806 priorities. 3,346 of them got 412, and would otherwise have changed something. 3,394 came over a minute late, and 5,936 after a restart.
The two failures (9200228 and 9200236) are needless 503s from a newly added station that waits to found its ledger. They involve no stamp.

## A 429 from a station that was not full
Seed 7200987 had another cause. A station was cut from the wire and retired, and its mirrors ended its tasks. When clients could reach it again, it had not
yet heard of that, and answered 429 for a belt of tasks that were over. A 429 was the one final answer that needed no other replica. Now it waits for a
read quorum, as a read does. The price is one round trip on the wire for each 429, and a full station that reaches no quorum answers 503.

## Removed stations
A removed station's port was given to a new one, which then acted on requests for the old one. Requests now name their station in a header. The client takes
the 421 for "unknown" and not for a refusal, since an earlier try may have reached the right station. The client also looked for tasks only at the stations
in `endpoints.json`. It now asks the stations whose ledgers they hold.

## What is left
- A bare request is taken as new when it arrives, and has lost the one second of protection that it had.
- A robot's drain and a retirement can be asked of any station. A late copy at one station is stale only once that station has heard of the later notice.
  A 409 from another station leaves no notice, so it does not stop a late copy of a retirement. The retirement's own checks still apply.
