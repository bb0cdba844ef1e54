# The live floor reads the history
**Problem.** The page must show the truth of the floor, and killing it must change nothing.

The harness could have pushed state to it. Then the harness would need to know of the page, and a replay would be a second program.
Instead it is a process that tails the files which the run writes anyway, and live is just a replay that asks for the newest second. It is
forked with only a listening socket, and imports nothing until somebody connects.

At Hallbrook's size (600 robots as real processes, 12,000 an hour, a page open for about half of 170 s) the report gave it 0.03 cores, and the page
drew 60 frames a second in headless Chromium without a GPU.

The promises' status comes from the real checker, not from a cheaper twin. A history that is still being written is read file by file, so an
outcome could be seen without its drop; it is therefore cut off 2 s before the newest record. The checker rests ten times as long as it last ran, and gives up at 512 MB of views.

Looking at it changed two things. Idle robots stand on their station's cell, so half the fleet was hidden under forty dots; they are now fanned
out. And colouring islands by rank of size gave the small ones, whose ranks change all the time, no colour of their own; they now take it from their first robot.
