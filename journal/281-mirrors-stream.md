# 281. Mirrors stream a dead station's outcomes

## The problem

Parcels were delivered while their station was down, but the stream had none of them until it returned.

## Options

- **Mirrors number outcomes.** That takes a sequencer, and so an election at every hiccup.
- **A mirror never moves the cursor.** A new follower would have to remember a whole ledger.
- **A mirror moves the cursor to the last that it holds.** The owner may hold a lower one uncommitted, and commit it on its return. The stream would skip it, and `test_mirrored_outcomes.py` has that story.
- **Chosen: it moves the cursor up to `committed_upto`,** which seals already needed, and sends the rest *early*. The client's cursor holds 13 characters for each early outcome until it comes again.

An early event repeats the id before it. With no id it would also be right by the standard, but would break a reader that expects one.

## Once, and not at least once

Two older causes of repeats had to go.

- A cursor whose outcome a receipt had corrected was unknown after a restart, so its reader got everything again. Epochs count from a random start, so a cursor within 1,024 of any of the ledger's numbers is now taken to be its own. A lost history is mistaken for it about once in a million.
- A receipt that only added the time to a carrier's report got a new cursor. Any replica that knows the old one now writes it back. That still repeats if the two copies first meet in a recovery in which no replica knows what was committed.

A repeat that the client leaves out moves only the cursor of the next outcome that it gives. If the whole hub has none for an hour, a follower that restarts gets `Gap` though it missed nothing.

## Figures

A dark host sends no reset, and the client waited 40 s for it. It now asks for a comment every 0.5 s, and turns to the mirrors after 1.5 s.
From a delivery's `ended_at` to the follower, on six real stations that shared two cores, two runs each: 0.2 to 0.25 s with the owner dark, killed or paused. With only its wire cut, 0.2 and 3.7 s, since it goes on sending comments until it next asks a quorum.
