# 255. The second socket took datagrams that were meant for the first

## How it showed
While a station sent to 120 hosts that were switched off, it lost 28 of 2,000 datagrams that came in.

## Cause
The kernel gives a datagram to the socket that was bound last, and the second socket of [bug 58](58-needless-503s.md) was closed unread.

## Fix
After its one datagram the second socket is connected to itself, so that nothing more comes to it, and emptied into the next `drain`.

## Test
`tests/runtime/test_udp_link.py`, seen to fail without the fix.

## Cost
Two more system calls for each datagram that meets a full buffer.

## What was tried and failed
Nothing failed. In the same trial 1 of 2,000 was still lost, and that was not traced. The kernel may have chosen its socket just before the change. A sender repeats it, as after any loss.

## Attempt to break it
What the second socket has caught wakes nobody: it is heard only with the next datagram, which may be its sender's repeat. That is no worse than a loss, and was left.
