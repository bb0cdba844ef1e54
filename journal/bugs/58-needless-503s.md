# 58. A station answered 503 though it could save

Two causes shared this number.

## How it showed
With 120 eject stations switched off on an Ethernet, saves were slow or got 503. And in fuzz seed 91004007, at commit 17072dd, a station answered 503 for over 30 s.

## Cause
**The socket.** A datagram that waits for ARP counts against its socket's send buffer. Those for dead hosts filled it, and those for live mirrors were dropped.

**The seed.** Two stations came back on disks from before their site grew, and proposed in vain while the other two were off. Their patience grew to 8 s. When the others returned, the proposer learned of the later generation and dropped its proposal,
but its own acceptor went on waiting for that, and told every proposer that it was busy. All four stations ran for only 4 s, which the wait outlasted. Then one was paused, and four replicas that have all restarted need all four to recover.

Three replicas now need all three to commit, so that very story could no longer happen. The same one with a station more, and three old disks, still did.

## Fix
A datagram that meets a full buffer leaves by a second socket with the same address, which is then closed. And a replica that gives up its proposal stops waiting for it, whatever the reason.

## Test
`test_hosts_that_are_switched_off_cost_a_mirror_no_datagram`, and `test_a_proposal_for_a_generation_that_is_long_past_holds_up_no_recovery`, whose second case fails without the fix. It replaces the test of the seed, which had come to tell another story.
At 17072dd with the same fix, the seed passes. With the 120 dead hosts and real processes, the longest of 168 saves took 0.12 s.

## Cost
While the buffer is full, each datagram costs a few more system calls, and one that arrives in the moment in which the second socket is open may be lost.

## What was tried and failed
Nothing was built and dropped. A socket for the mirrors alone would still be filled by dead mirrors, and would leave the living eject stations unheard.

## Attempt to break it
The second socket did lose datagrams: [bug 255](255-the-second-socket-takes-datagrams.md). Seed 91004007 passes, and the test that replaced it fails without the fix.
