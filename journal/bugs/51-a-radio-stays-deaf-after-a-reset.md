# 51. A radio stays deaf and mute after its interface is made anew

## How it showed
The mesh interface was deleted and made again with the same address. The nodes ran on, sent and heard nothing, and logged nothing.

## Cause
The sockets knew the interface by its former index, for sending and for the multicast group, and `UdpRadio.send` swallowed every error.

## Fix
The socket that sends now also holds the membership of the group, so it alone is tied to the interface. After a send has failed for another reason than a full queue, that socket is replaced at each send until one works. The node logs `radio_down` once, and then `radio_up`.

## Test
The two tests of a radio in `tests/runtime/test_troubled_networks.py`. Both were seen to fail without the fix. One makes 22 resets, since a socket may join only 20 groups.

## Cost
A new socket for each frame while the radio is down. `skerry status` does not show it: only the log does.

## What was tried and failed
Nothing. Joining again on the same sockets was passed over, since each reset would leave a membership behind.

## Attempt to break it
An interface that was missing at the start gave exit status 2. It now gives 3, and the radio is opened before the node's addresses, which may be on it (`test_nor_is_a_radio_interface_that_is_not_there_yet`).
So a mistyped `radio_interface` is tried again and again, with its message each time.
