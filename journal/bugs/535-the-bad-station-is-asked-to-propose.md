# 535. A station with a bad link is asked to propose

This bug is [open](../../docs/known-issues.md). It is what the fix of [475](475-one-bad-link-stops-every-ledger.md) left.

## How it showed
A tester who attacked that fix found it on real processes. The link of the first of six stations began to drop large datagrams while it ran, and then a sound station restarted.
The other sound stations saved nothing for up to 11 s, and answered 503. With a limit of 576 bytes, after a short cut, 7 of 8 restarts brought 503s. No answer was wrong.
With the bad station dead, or with no restart, the longest pause was under a second. Before the fix of 475 it was over 60 s, in one run.

## Cause
The bad station never left its generations, and its small messages pass, so it answers a poll with `working`. The outsider asks the first that says so, and polls in the order of the stations' numbers.
This is one ledger's trace in virtual time, from the restart:

| until | proposer | what happens |
| --- | --- | --- |
| 0.6 s | the bad station | Everybody promises. It can't fetch the outsider's rows. |
| 2.7 s | the bad station | It tries without the outsider, and can't fetch another's rows. |
| 4.7 s | nobody | It has given up, but tells nobody, so the others wait out their patience of 2 s. |
| 8.8 s | a sound station | It waits for the bad station's rows, with a patience that has grown to 4 s. |
| 9.0 s | the same | It forms a generation without the bad station. |

If the bad station is polled last, the same story stops the ledgers for 1.3 s, and nobody gets 503.

## Test
`test_nor_if_it_is_polled_first` in `tests/ledger/test_bad_links.py` is expected to fail. The test before it is the same story with the bad station last, and passes.

## What is left to try
No fix was tried. There was no time to prove a change of the ledger's liveness.

- Let the outsider ask the sequencer if that says `working`, and another replica only after a short wait. A bad sequencer would then stop only its own ledger.
- Let a proposer that gives up tell those who promised. That would save the third row.
- Wait for a replica's rows only briefly if there is a quorum without it, as for an outsider's. That would save most of the fourth, but may leave slow disks out more often ([536](536-a-slow-station-does-not-get-back.md)).
