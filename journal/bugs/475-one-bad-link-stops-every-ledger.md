# 475. One station with a bad link stops the ledgers of all the others

This is fixed for a station that returns with a bad link. One whose link goes bad while it runs can still stop the others for about 11 s, which is open as [535](535-the-bad-station-is-asked-to-propose.md).

## How it showed
A tester found it on real processes. One station of six was restarted with a link that half worked, and the other five reached each other perfectly.
If the link dropped large datagrams, every submission at the sound stations got 503. With 0.6 s of delay half of them did, and with 60% loss a third. A cut from one or two stations made generations change without end. A dead station did no harm.

## Cause
This is the disruptive server of the Raft thesis. A replica that was outside its generation proposed the next. Its poll and prepare were small enough to get through, so everybody left the working generation and waited on the bad link.
When the others had formed a generation without it, it began again. A transfer of rows also took any page for a sign of life, so one that lost only its large pages never timed out.

## Fix
It changes who proposes and how long anybody waits. The rounds and the quorums are as they were.

- `Polled` says whether the sender's generation works without the asker. If so, the outsider asks that replica to propose, which waits for it only briefly, and stops nobody unless it answers the poll. A ledger that can't commit without the outsider recovers as before.
- A transfer is alive only while it gets further.
- A proposer that can't fetch a replica's rows tries once without that replica. If that fails in the same way, it lets the others have a turn.

## Test
`tests/ledger/test_bad_links.py` has the five faults on sites of three, four and six, also for the bad station's own ledger, and with restarts of the sound stations.
The test of those restarts shows only that the site recovers: it waits 10 or 30 s before it submits, and its bad station is the last to be polled.

`test_a_move_is_recorded_as_soon_as_it_binds` now picks the `replicas` events by name. A mirror proposes the restart, so the owner's `epoch` event comes before the move.

## Cost
- A restart takes about one more round trip.
- A station that answers over 0.75 s later than the others stays outside, as if it were dead, unless it is needed for a quorum. Before, it could get in at up to 1 s.
  A slow disk is enough for that ([536](536-a-slow-station-does-not-get-back.md)), though such a station did not get back before this fix either.
- Letting in a station with a bad link can stop a ledger for a second or two, until it is in or has been left out. Letting in a sound station can stop it for about 11 s, if a member has a bad link (535).
- A station that loses large datagrams promises, and then fails to install. So each of its ledgers forms a generation every 8 s, which takes the sound replicas a few round trips. Once its link is mended, it may wait 8 s to get in.
- After a power cut no generation works, so such a station may be the proposer. The ledger then takes about 20 s to start without it.
- `Poll` and `Polled` each have a new field.

## What was tried and failed
At first a generation counted as working only once it was established. The outsider heard of it a millisecond earlier, and proposed. A generation now counts as working for its first 0.25 s.

A back-off alone was not tried. Every attempt would still stop the ledgers for seconds, and a long back-off would keep a mended station out.
