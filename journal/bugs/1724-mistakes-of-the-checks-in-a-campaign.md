# 1724. Mistakes of the checks in a fresh campaign

## How it showed
An hour on seven cores ran 3,352 trials of all kinds at commit 5e405653, which is 188 virtual hours. They were drawn from those that go with the plain seeds 743,000 to 745,499.
None lost a task, picked a parcel up twice, said `delivered` falsely or raised an exception. These 17 failed:

| seeds | cause |
| --- | --- |
| 140745139 | [Bug 1720](1720-a-restart-withdrew-a-parcel-in-its-pick.md). |
| 743998 | [Bug 1725](1725-an-old-stamp-was-echoed-after-a-pause.md). |
| 800745129 | Bug 1494. |
| 800743133 | [Bug 1721](1721-a-missed-parcel-is-not-fetched-again.md). |
| 100745433, 140744251 | [Bug 1722](1722-a-crash-lost-what-the-belt-had-seen.md). |
| 30371934, 30372015, 35743769, 35744133 | Jams: 2 of 503 trials with solid robots on grids, and 2 of 61 on LIF layouts. |
| 100745479, 800744513 | The checker dated a parcel's coming or going by its belt, which acts a disk's sync after its station. So a frozen fleet's views changed 7 and 26 ms too early. |
| 300744030 | The checker missed that a retirement can leave a recovering station on two hosts, where it has to wait for its eject stations. |
| 500744185, 560745017 | The check of recovery submitted its tasks while the end of a chute's drain was still pending. |
| 600745281, 500743131 | A new site that says `lost`, and a mistake of the checker. Both are among the known issues. |

After the fixes, 2 of 712 further trials failed. Seed 747010 is among the known issues, and fails at 5e405653 too. Seed 35747032 jams on a LIF layout, and still has two open tasks after 7,500 s.

## Fix
A frozen fleet's calm ends at the station's order, if its belt then obeys. A retirement within a recovery counts as a start, as a new plan does. The check of recovery waits for the end of each drain, and fails if that takes 60 s.

A tester who wrote none of them agreed that all three old checks were wrong. Two new ones were [too loose](1840-checks-that-excused-too-much.md): nothing bounded the time from an order to the belt's deed, and the check of recovery had 60 s for each of its two waits.

## Test
`test_a_parcel_comes_or_goes_when_its_station_orders_that_if_its_belt_then_obeys`, `test_so_does_a_retirement_that_leaves_two_hosts` and `test_a_drain_has_ended_only_once_that_is_no_longer_pending`. Each also has a history that must still fail.
