# 37. False pieces blocked a plan for good

## How it showed
Five datagrams with no key kept a revocation from two eject stations and two robots, which then heard nobody.

## Cause
A download took the first piece for each index, and believed its count. Four false offers also pushed it out.
Reading the code showed two more ways. One recorded piece, repeated on the radio, made every neighbour think that another had answered.
And a plan that was sent to a robot's dock link was adopted even in an aisle that it closes.

## Fix
Pieces are the leaves of a Merkle tree, and each carries its path. Only pieces that lead to one root and count are put together, so a false piece begins a download of its own.
All downloads share room for 4,096 pieces, and the one that has waited longest gives way.
A node that still hears a peer's older stamp after 15 s broadcasts its plan, whoever seems to have answered. A robot checks that it can reach the stations, however the plan came.

## Test
`tests/site_plan/test_false_pieces.py`, in which a stranger gets in before every true piece. The tests of the five attacks fail without the fix.

## Cost
A piece has 12 more bytes for each level of the tree: 72 for a plan of 56 kB. With the smallest frames, 256 bytes, a plan may have 262 kB, where it was 850.
Pieces from an earlier release have no paths: they are taken, but not protected. Files and disks are as they were.

## What was tried and failed
Nothing was built and dropped. Starting a stalled download again would not stand a stranger who goes on sending. Pieces that the operator signs would stand even a flood, but plans and ballots that are
on disks already have no such signatures. As it is, some 2,000 false datagrams between two true pieces still start a download again, for as long as that flood lasts.

## Attempt to break it
On a real site, overheard datagrams were replayed and altered, with their senders' addresses, during eight revocations and restarts. All were made, and truly reported.
But a download is pushed out by far fewer false pieces than was thought: bug 130, which is open.
