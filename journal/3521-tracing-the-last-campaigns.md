# 3521. Tracing the seeds that the last campaigns failed

## The problem
A failed seed may be a listed bug, or a new one that looks like it. Each was replayed, and its history read. None had a lost task, a false outcome, a contact or an exception.

| seed | what broke | cause |
| --- | --- | --- |
| 742197 | promise 6, a needless 503 | [1780](bugs/1780-a-new-site-of-three-says-lost.md). A station's wire is cut after 15 ms, and it is written off. The others seal their empty ledgers, exactly as in the pinned seed 100412155. |
| 800740229 | promise 1, `unconfirmed` on the belt | 1962. The belt's controller is down for 72 s from the middle of a pick, and there is no load sensor or scanner. |
| 2000742420 | the same | [1846](bugs/1846-a-parcel-that-never-came-ends-unconfirmed.md). Two parcels never come to a station that has no mirror and no gate. |
| 32371155 | promise 7, stands of up to 96 s | 700. Eight robots crowd a passage that is one cell wide and ends at two belts. It passes since [3250](3250-overload-and-lights.md), perhaps only by another history. |
| 30371210 | promise 3, in a frozen fleet | New: [3520](bugs/3520-a-write-off-in-a-frozen-fleet.md), which is open and harmless. |
| 500742459 | promise 7, with a single robot | New: [3521](bugs/3521-a-lone-carrier-finds-a-crowd.md), which is fixed. |
| 30370126 | promise 1, no outcome | No bug. One robot has 13 parcels of 70 s each, and a drain of 900 s. All end when the seed is run on. |

## Wrong guesses
- 500742459 first looked like a fault of the checker, since its belt and chute are under 3 m apart. But the robot's routes showed a detour to another chute and a wait, for a crowd that was not there.
- 30370126 was reported as failed, although `central` is as late. The fuzzer compares with `central` only if no robot is still loaded at the end. That errs on the strict side, so it stays.
