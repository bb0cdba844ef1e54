# 2320. Auditing true outcomes

Version 0.5.0 promises to go on only on proof. The site audit could not judge that, since it believed the robots' logs about what they had lifted.
An author who wrote none of those changes listed the new promises from the manual (A1 to A5 and G1 to G14 of [PROMISES.md](../audit/PROMISES.md)), and gave the audit real parcels.
Its VDA 5050 vehicles take whatever is first on a stand, and only those movements count as lifts. So all the older checks now judge such a site by where its parcels are.

## The runs

They ran on 2027-01-10, at commits from 03ec800d to 29485729, on eight cores that other work shared. A few records are from just before 03ec800d.

```sh
python -m audit.site --seed 4 --size 3 --seconds 420 --story blind-stands-under-faults \
    --story misplaced-parcels-under-faults --story trusted-lifts-under-faults   # also seed 5 with size 5, and seeds 2 and 3 for less time
python -m audit.site --seed 2 --story files-moved --story whole-site-restored ...   # stories/restores.py, on ext4
python -m audit.site --seed 1 --seconds 60 --story ...                              # the older stories
```

| sites | saved tasks | requests | kills | pauses | cuts | lost disks |
| --- | --- | --- | --- | --- | --- | --- |
| all 135 | 4,673 | 211,675 | 1,193 | 342 | 95 | 355 |
| the 16 with real parcels | 1,652 | 84,985 | 458 | 139 | 34 | 188 |

The 16 also had 46 lifts that were cut short, 44 failed picks, 39 gaps in a drop, 13 parcels that fell off, 71 that staff misplaced, and 13 stalls of the broker.
**No outcome was false by its parcel's place, and no parcel was picked up twice.** No task was lost, except in the stories that restore every copy, where the stations said `lost`.

## Every failure

| promises | cases | stories | cause |
| --- | --- | --- | --- |
| B5, B6 | 9 | `fifo-under-faults` at 57012377, which is not counted above | [Bug 2320](bugs/2320-a-station-waits-for-a-plan-s-commit.md), which is open. An earlier record of today's code has 11 such cases. |
| C26 | 2 | a trial of `blind-stands-with-mishaps` | A parcel that fell off ends `carrier_lost`. That is true, but [the runbook misplaced it](bugs/2321-a-fallen-parcel-is-not-where-the-runbook-says.md). The check now allows a fall. |
| C8 | 2 | `inducts-restored`, `lone-station-restored-to-a-hold` | A delivery that comes back from its receipt has lost its `picked_up_at`. |
| C14 | 8 | five that kill a robot as it is told to pick, or restore a lone station | These are [known limits](../audit/README.md#what-a-whole-run-finds). So are the next two rows. |
| C16 | 4 | `pruning-under-faults` | A dead station's mirrors answer 503 about a task that doesn't exist. |
| C18 | 10 | `evacuations`, `zones-go-off` | A bare submission gets 428 after an evacuation. |
| B5, B6, B9, C25, T4, T9, T10 | 216 | many | Each came within 10 s after a node had waited half a second for a processor. **That is no pass:** starvation was so common that it could hide a real delay. |
| G2, G3 | 11 | the stands under faults | The audit was wrong. In each case an earlier true word had got a 503, and then acted. A stop is now judged only until such a word. |
| B2, C21, C25, G10, G11 | 27 | `files-moved` | The audit was wrong. It ran `skerry moved` at no station, since it looked before the starved nodes had started. It now waits for them. |

B10 and B11 failed only where one of those did. `retire` was not set up: the parcel for which it waits 40 s was passed by others that came within a second, as the manual allows.

A last batch of 21 sites, with 936 tasks and 63 kills, is not counted above. It had `retire` again, which was then set up. Its only failure was one of C18 after an evacuation, in `lone-station-with-mirrors`.

## Stories that had to change

- **The six `fork-*` stories** could no longer be set up. The survivors wait for their keepers, and then the client's own stamp exposed the new disk. Both are intended. The operator now stands in for the keepers, and the client forgets its stamps, so the same fork meets the same checks.
- **`nodes-that-never-ran`** no longer waits for a site without chutes to become ready.
- **The captured robot** still spoke format 4, so no story about it could be set up.

## What was not judged

31 of the 168 stories were not played, and nothing judged B14 or B15. Every story about restored disks, transfers, small sites, chutes and write-offs was.
The vehicles never block each other, so promises 7 and 9 are not judged. [PROMISES.md](../audit/PROMISES.md#going-on-only-on-proof) lists the rest, such as the refusal of undated submissions, and the console.
