# A console that is only a client

**The problem.** The live floor read the emulator's history, so a real site had nothing to look at. With all robots and an eject
station dead for 95 s, `skerry status` said that everything was "serving", which was true of the induct stations and useless.

## One page, two sources
The page used to be told what only an emulator knows: islands, true positions, and nodes by their index. Three ways to give a site a page:

| | for | against |
| --- | --- | --- |
| a second page | nothing to disturb | two floors to draw, and to keep alike |
| have the console write a history, and replay that | no change to the page | a site would deploy `history` and `judge`; "last seen 40 s ago" has no place in a record of the truth |
| **one vocabulary, `console/view.py`, and two sources** | the site's side imports only `client` and `hub` | a frame has some fields that only one source fills |

The third was built. `live` now imports the console, and not the other way round; a test lists the modules that `skerry console` loads.
The site's side got the time slider for nothing: it keeps an hour of frames, compressed.

## Rounds, not one loop for each station
The first sketch, on paper, had a thread for each station, each updating a shared table. It has a flaw that shows after the console's own network
comes back: the first station to answer moves "now" forward, and every robot near the other 39 is silent until they answer too.
So the survey goes in rounds, and judges silence only up to the last answer. A console that is cut off flags stations, and no robot.
Tasks are read by a second thread, so that an hour's outcomes at the start, or a slow replica, can't delay a flag.

## Following a parcel while its station is down
Replicas list a dead station's open tasks, but nobody streams its outcomes until it is back or retired. Listing all of its tasks at a
replica every 2 s would hold that replica up for a thousand rows each time. Instead, a task that leaves the open list is read by itself.
A barcode that is typed while a station is down is also looked up at its replicas, since it may have ended before the console started.

## Tokens
The live floor needs no token to look, and that would not do for a site's barcodes. The console reads with its own token and commands with the
visitor's, so it adds no authority, and a forged request from another web page has none. Looking is free only from the same machine,
and only if the `Host` header says so too. Otherwise any web page could read the console by pointing its own name at 127.0.0.1.

## Smaller things, most of them found by looking at it
- Labels piled up unreadably where robots wait at a dock. A label is now left out if it would touch another.
- With 600 robots, 40 buttons with full names took four rows from the floor, so above 20 stations they show only numbers. And the red rings of undeliverable parcels, last seen at a station, read as broken stations until the legend named them.
- "Low battery" was amber, like the second island of an emulated run. It is red.
- A list that is rebuilt whenever its text changes loses clicks, and ages change every second. Rows are now rebuilt only when the nodes change.
- A retired station that was switched off was listed as a problem for ever. Its replicas know better: it is no longer among them.
- On a small site, `skerry status` printed the same 200-character warning for each station. It is now printed once.
