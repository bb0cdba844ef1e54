# 122. A change during a lift gets 409 at once

## The problem
On a healthy site, a redirect or a priority that came in the first second of a lift raised `Unknown`, and so did every repeat.
The station held a change back while the loading was in doubt, since the parcel might come back. A lift takes 3 s and a request may wait 2 s, so it said 503. After a 503 the client can't trust a 409, since its first try may have acted and been replaced.

## Options
- **Let the request wait for the lift.** That breaks the bound on an answer's time, and fails again with a slower lift.
- **Mark the 503 as having changed nothing.** Every client would have to learn that, and would still wait 3 s for a refusal.
- **Answer 409 once the loading can't be called off (chosen).** By then the carrier is committed, so the answer survives a restart. On a healthy site the time before that is one commit.

A cancel had the same 503, though its client recovers. It now gets the same 409. The task still reads `picked_up` only once the lift has ended.
