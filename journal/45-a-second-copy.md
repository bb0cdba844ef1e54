# 45. A second live copy of a node

A station loses its cable, and a replacement is plugged in while the old one still has power. Or a robot's disk image is cloned. The channel already
fenced off *stragglers* of an earlier life. But a life that was still running simply answered a new challenge and was accepted again, so two copies took turns.

## Which copy should stop
- **The newcomer defers to a living incumbent.** That needs a probe and a wait at every restart, and on one address it is ARP that decides who gets the probe.
  It is also unsafe once the newcomer has acknowledged anything: the incumbent would go on without ever having recovered it.
- **Compare start times.** No decision in Skerry compares clocks.
- **The one that was heard first stops** (chosen). To the rest of the site that is a crash with a lost or old disk, which the ledger already bears.

A station remembers each peer's last four lives, and answers any packet from one of them with "superseded". We first meant to demand proof that the old life
was alive. None is needed: the notice names the life, so if that has ended nobody heeds it. A living, newer copy is never taken for the older, because a life is
accepted only against a challenge, and a dead one can't answer a challenge that is newer than its successor.

Two stations may have met the copies in different orders, and then both stop. Each says why and exits with 2, and the operator starts one.

**Robots only report.** A robot may well meet the new copy of a station first and the old one later, and would then refuse the right one until it restarted.
And a robot that could stop a station would be a weapon if it were captured.

**At a new address** the question doesn't arise. An address is part of the plan, so the old copy is on an old plan and nobody hears it. When it gets the new plan,
by any link, it can't listen on the address and exits.

## What is left
An old copy that is cut from the wire, with no new plan to hear, goes on talking to robots, as any station that is cut from the wire must. Only one computer can
drive the belt, which is what keeps the pickup single; the fuzzer's old copies have links and a disk, but no machinery.
