# 225. A slow disk stalls the whole node

It was fixed in steps. The last section has the last, for robots.

## How it showed
In the audit's story `slow-disks`, with 0.4 s a sync, a station answered none of 15 requests within 4.5 s, and views differed for up to 6 s. No answer was wrong.

## Cause
A node's logic is synchronous, so it does nothing else while it syncs. To its peers that is a pause. But the promises of an answer and of agreement excuse no node that runs, so it breaks them.
Five things made the stalls longer than they had to be:

- A mirror made one commit for each message with new rows, up to 512 in a row. The further behind it was, the longer it stalled.
- Each of a station's ledgers made a commit of its own.
- A request takes several turns of the event loop, and each turn could have a slow step.
- The time to the next probe of the disk was counted from a commit's start, so a very slow one made it due at once.
- A moving robot synced its cell every second.

## Fix
A replica takes in all the messages that have come, and acknowledges them at the start of the station's turn. One commit writes them, for all the station's ledgers.
After a step of 0.25 s or more, the HTTP server has the event loop to itself for 32 turns. The probe's time counts from a commit's end, and a vehicle writes its cell when it stands.

These are the requests to one slow station of three that got no answer within 4.5 s, in one run each on a busy machine:

| a sync takes | before | after |
| --- | --- | --- |
| 0.1 s | 0 of 92 | 0 of 101 |
| 0.4 s | 15 of 15 | 9 of 24 |
| 1 s | 17 of 19 | 17 of 21 |
| 3 s | 18 of 18 | 11 of 11 |

Views still differ for too long.

## Test
`tests/runtime/test_slow_disks.py` has one for each of the five, which fails without the fix. What is left is `test_and_its_view_of_the_claims_keeps_up`.

## Cost
A bench vehicle that is restarted on its way starts again from where it last stood.

## What was tried and failed
One commit for each ledger's messages changed nothing that a client saw (18 of 18 at 0.4 s), until the server got its turns too.

Letting every commit take all ledgers' changes along also altered the order of messages in a recovery, and `test_a_site_starts_within_two_seconds_on_a_lossy_wire` failed.
That was no worse than before: with 20 seeds, 13 of 800 starts were late with it, and 15 without. But recovery gains nothing from it, so only rows that await an answer share a commit.

The count file's sync and the belt's were left, since a lone station needs them to notice or survive the loss of its ledger.
A 503 during a sync needs the logic in another thread than the server, whose routes read the station directly. That came later, and is described below.

## Attempt to break it
The group commit was put through random faults on eight stations that take in messages in batches and whose disks fail (`tests/ledger/test_group_commit.py`). In over 100 seeds no row was sent or committed before it was written, and no answer was wrong.

## The 503 during a sync
The listener, TLS and the parsing of HTTP now run in a thread of their own, which touches no state of the station (`runtime/server_thread.py`). The middleware and the routes stay in the station's thread, so the logic is still single-threaded.
If no answer has begun a second after `answer_s`, the server's thread answers 503. The second lets the station's own 503 come first, which says what is missing.

- That 503 has no stamp, since the station may still act on a request that it has begun. To the protocol that is a late copy, and the client already waits for a drain or a retirement to expire when an answer has no stamp.
- It has the station's name and the phase `stalled`, so that `skerry retire` does not take a slow station for dead.
- A request that is given up before the station has begun it is forgotten, so a long stall leaves no backlog.
- An answer's head is held until the first of its body, so a stall can't leave half an answer.

`test_a_station_whose_sync_does_not_return_answers_503` was an expected failure, and `tests/runtime/test_server_thread.py` holds each of those rules.
In one run of the audit's `slow-disks` with three stations, B9 was kept, and about 125 requests got this 503.

It costs time. These are the medians of a submission at a lone station, in one run of 5 s each on a busy machine:

| meanwhile, 100 connections with no token | before | after |
| --- | --- | --- |
| are absent | 5.0 ms | 5.4 ms |
| connect and close | 6 ms | 12 ms |
| send requests without pause | 9 ms | 43 ms |
| send bodies in chunks of one byte | 11 ms | 68 ms |

A shorter switch interval for Python's threads gained nothing there, and was undone. A request that would have been answered after over 3 s now gets 503.

A tester then found five bugs that the thread had caused. All were fixed: [512](512-a-stream-falls-behind.md), [513](513-strangers-lock-clients-out.md), [514](514-a-flood-ends-a-station-at-its-restart.md), [515](515-ended-connections-wait-for-the-collector.md) and [516](516-a-token-counts-late.md).

## What was still open then
The views lag as before: that run broke B5 and B6. A robot or a station would have to hear the radio and change its table during a sync, so either its logic would have two threads, or every commit would become asynchronous. Neither was tried.

A stalled station can't check a token or a body, so a request that it would refuse gets the 503 too. The audit did not judge such a probe while it got no answer.
It now reports 22 of them in that run, under C19, C22, S2 and R1. Its checks were left as they are.

The test bed's stations still serve HTTP in the thread of their logic, since the new one has not been measured with 600 robots. Only sites, the audit and `tests/runtime` use the new thread.

## A robot's bidder goes on
Induct stations have since come to write behind. A robot could not simply do the same: its vehicle's holds and lifts go by whether a commit has succeeded, and by how long it took.
Nothing rests on a claim, though. So a robot's commits now run in another thread, and the logic's own thread steps the bidder every 50 ms until the commit returns (`runtime/slow_syncs.py`). The vehicle and the dock link wait exactly as before.

A robot whose sync never returns must not keep a parcel from the others. So its bidder counts it as busy for as long again as the sync has taken, and another robot outbids it.

`test_a_robot_renews_its_claim_while_its_sync_does_not_return` was an expected failure. `tests/runtime/test_slow_syncs.py` holds the rest on explicit time.
It costs a thread in each robot, two switches of thread for each commit, and one more call for each call of the bidder. The test bed's robots are built without it, so no simulated history changes.
One run of the audit's `slow-disks` with three stations then broke no promise.
