# 1840. Five checks excused too much

## How it showed
The testers of the transfers and of the chutes found the first three by reading. [1723](1723-checks-that-nobody-had-reviewed.md) had noted the others.

## Cause and fix

| it excused | now |
| --- | --- |
| An unseen drop, after any stop of its eject station. | The fuzzer records which stops are orderly. Those excuse only a drop that a robot's fault or an emergency stop has held up. |
| A frozen fleet's disagreement, after an order that its belt obeyed at any later time. | The belt must obey within 1 s. |
| A first save 120 s after the last fault. | The end of a drain and the save share 60 s. |
| An unseen pick, after any fault of a robot whose last pick there was once given up. | That robot and the station must not have had 10 s without a fault since. |
| Every open task of a recovery, once one robot was flat. | Only a task on a flat robot may fail, and it must end. A flat fleet, or a flat solid robot, still excuses all. |

## Test
Each has a planted fault that the old check let pass, in `tests/checker/test_unseen.py`, `tests/checker/test_promises.py` and `tests/fuzz/test_recovery.py`.

## Cost
None.
