# 145. Checking that the changed tests are as strict as before

Version 0.3.0 changed or deleted tests in about 110 files. Somebody who wrote none of the code read every such change since 2a90ffed, and every new excuse.

## Method
Reading found the loose excuses. It missed the tests that had stopped reaching their paths, since most of those had not been edited at all. Three things found those, and the bug:

- **The deleted stories were run on the new code.** Of 125 cases 43 passed. The others were sorted into deliberate changes and faults.
- **Counters were compared.** About 1,600 tests on a fake or simulated site ran on both versions. Wherever a counter had risen before and now stayed at zero, the test was suspect. Tests marked `full`, real processes and the fuzzer's seeds were not compared so.
- **Fixes were taken out again,** and the checks were told lies.

## The bug
A station lost its disk, joined the written-off and saved a task in the old volume. After a second write-off and some pruning, that task was never taken back, and read 404. A row below the horizon counted as pruned if its epoch was no later than the one in which the *newest* volume opened, but an old volume that goes on uses the same epochs as the next. The header now keeps the first such epoch too.

The story had passed at 2a90ffed. Its first run on the new code failed for another reason: the fake site had stations in its plan that never ran, so its plan stayed unconfirmed and nothing was pruned.

## Verdicts

| changed or deleted | what stands in its place | verdict |
| --- | --- | --- |
| Stories of forks, salvage and set-aside rows | `test_write_offs.py`, `test_volumes.py` | Weaker. 20 stories are back, in `test_old_volume_goes_on.py` and `test_written_off_return.py`. The rest have a counterpart, or asked for what a seal gives up. |
| The checker's excuse for a seal | | It excused any reason. Now only `unconfirmed`. |
| The fuzzer's exemption for `rows_max` | `full_ledgers.py` | It excused every 503 of a run. Now only while that station says that it is full. |
| The operator who confirms plans, now in every seed | The clause `needless wait` | It would hide a station that never confirms its plan itself. The new clause fired in none of 233 seeds. |
| The audit's excuse for a gap | | It covered an outcome that had been skipped earlier. Narrowed. |
| Excuses for drained and revoked robots, the reject lane, a dead solid robot, a plan's witnesses, a crash as a loading settles, a lost deck file; "not judged" for a missing machine | Tests on both sides of their edges | Sound. |
| The audit's 410s, growth, `old-tokens` and starvation | | As strict. Starvation is no pass. |
| The write-off witness | | New seeds only, so nothing was lost. But it accepts any `unconfirmed`, doesn't ask that tasks end, and caught a minority that continues a ledger in 1 seed of 30. `test_volumes.py` catches that. |
| Times that stand during a vote (40 cases) | | No parcel was loaded any more. Mended. |
| Bug 293's three cases | | They passed without the fix, since pruning takes longer now and renews the hour. They fail without it again. |
| A witness with little charge; a restored belt file; a shared commit that fails | | The fault came too early, too late or never. Each now asserts its path. |
| Seeds 37000877 and 37015015 | | They had become cases with solid robots, whose range is now smaller. |
| The planted wait that times out | | It had been doubled. The story catches the single one again. |
| A growth that only the disks show; a barcode named like a page of refusals; a restart in a loading; two lost disks of three | | Each case had been replaced, and is back beside its replacement. |
| Bug 442's cases | The same restores after the move | Two allowed either of two answers, and now name one. |
| Other cases of 79, 442, 71, 386 and 130 | `test_growth.py`, and the limits | They were expected to fail, so they guarded nothing. No test pins a lone station's second pickup. |
| 382, 417, 511, 240, 275, 33, 341, 143, 563, 572, 573 | The honest or new answer | Each names it exactly. |
| `test_old_submissions.py`, the protocols of 0.1.0, a belt that holds no loading back | Tombstones and the migration's tests | Removed on purpose. |
| `test_intruder`, `test_agreement`, `replace_after_s`, `not_heard_yet`, four stations beyond the bound, the rest of the transfer path's tests | | As strict. The old workload of `test_agreement` gives the checker nothing to judge. |
| First seeds of planted bugs; the sample of slow transfers | | The same demands. The planted repeat now takes about 240 seeds to catch. |
| CI and scenarios | | No test was newly skipped or moved to `full`. The copied scenarios are unchanged. |
