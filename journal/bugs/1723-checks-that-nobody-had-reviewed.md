# 1723. Checks that nobody had reviewed, and tests that had never failed

A developer who had written none of them went through these.

## The checks

| check | verdict |
| --- | --- |
| `no_robot` takes `no_robot_s` again (8a3d0af6). | It is as strict as promise 1. |
| A parcel that no sensor saw (8a3d0af6). | **Narrowed.** A retirement excused it even if that came after the outcome. The excuse of a rival is still a little wide: any fault of a robot whose last task at that belt ended `unconfirmed` or `no_robot` counts. |
| The check of recovery (8a3d0af6). | Both changes are right. It still asks only for a save once any one robot is flat. |
| Promise 8's delays while a plan spreads. | **Narrowed.** Nothing was judged from a signing until the last station had any plan, however long that was down. Now the parcel's station must hold another version than one of its chutes or mirrors, for at most 10 s in which both run. |
| A ledger that was left alone before its founding. | **Narrowed.** It excused every later 503. It now ends with the station's first saved task, and doesn't hold if one was saved before. |
| A blocked head at a silent controller. | **Narrowed,** and tested. Any parcel ahead that was never loaded counted as gone. It must now be diverted in the end, and not have read as open since. |
| The jams that navigators alone show. | They are certain, but weaker than promise 7. They have no faults, excuse all of a station's bay, and measure 3 m from the robot and not from any spot. So they can show that a jam is there, and not that it is gone. |
| The seed test of bug 940 was removed. | **It is back.** That seed has 15 long stands and leaves two tasks open, which no other test shows. |
| The test of bug 1308 accepts `unconfirmed`. | It is as strict. It demands one exact outcome for each set of sensors, and that the parcel is in its chute. All 18 cases fail without the fix. |
| The story of bug 390 has a chute that says that it is shut. | The old test was wrong, since it told another test's story and demanded the opposite. The new one does not rest on its timing: twelve crashes, half a second apart, each gave `carrier_lost`. With a gate that is clear and yet takes nothing, each gave `unconfirmed`. |

## The tests

We took out 34 parts of the fixes of 1123, 1128, 1204, 1319, 1542, 1544 to 1546, 1548 and 1586, one at a time. No bug has the number 1543 or 1547. Each bug's own test failed. These eight parts failed none of its tests:

| part | now fails |
| --- | --- |
| 1128: a pruned task's note decides what may correct it. | `test_a_cancel_that_comes_back_ends_no_trip_of_a_pruned_task`, which had called only the rule. |
| 1128: a task that both sides have pruned. | `test_a_task_that_both_sides_have_pruned_is_corrected` |
| 1204: an earlier release's task that had not been pruned. | `test_even_one_that_it_had_not_pruned_yet` |
| 1204: another volume's task. | `test_so_may_another_volume` |
| 1319: a repeat's 410 counts as an answer. | `test_the_410_of_a_repeat_is_such_an_answer_too` |
| 1542: "no such task so far" ranks below a 410. | `tests/runtime/test_reads_of_several_ledgers.py` |
| 1548: the memory lasts half an hour. | `test_it_does_so_for_as_long_as_a_copy_may_be_late`, which had taken that time from the product. |
| 1542: an owner does not answer a mirror of an earlier volume. | None. It is a second guard, since an owner hears no station that it has written off. |
