# 436. The causes of bug 664

Seven failed seeds had never been traced ([149](149-fuzzing-the-new-answers.md)), and a new campaign added 790086. Five of the seven pass today only because histories have shifted, so they were replayed at 6b8b940c.
None lost a task or gave a false answer. There are three causes. The events are from the histories, and the last column is from reading the checker.

| seeds | what happened | why the checker objects |
| --- | --- | --- |
| 82700162, 82700537, 122701245, 182701253 | On two hosts, both induct stations had restarted. Before they had recovered, half or all of the eject stations lost their disks. So nobody could vouch for the plan, and the station waited for an operator, as the rule against old backups demands. | It expects the station that started before the loss to vouch for the new disk. But that one can't recover without the one that waits. |
| 82700096 | The same wait, but a retirement shrank the site to two hosts only after the stations had started. | It ends a wait for eject stations at the first moment at which none is needed. |
| 790086, 22700418 | A robot crashed in a pick, and was pushed out of the berth. After its restart it rightly distrusted its deck's file, read the label, and drove to the chute. The station heard nothing of the loading for its `give_up_s`, and said `unconfirmed`. The receipt corrected that 6 and 10 s later. | It accepts this cause, but only seeds with slow transfers record `moved_in_a_lift`. |
| 82700360 | A carrier crashed at its chute for 21 s, and was pushed one cell on. The way back was a lap of 13 s round a one-way floor. With a `give_up_s` of 28 s, it came 0.6 s after the void, and used the reject lane. | It counts the crash as a delay, but not the lap. |

The failure's text blames the eject station in the third row, which was a false trail. The counter `unconfirmed_loading` and the note `deck_not_true` led to the cause.

**Nothing was changed.** The waits are a documented limit. The other two need a delay of over 270 s with the default settings.
Teaching the checker these causes would widen its excuses. For example, `moved_in_a_lift` also excuses `carrier_lost`, which a robot with a scanner must not cause. A false alarm in about 500 seeds was preferred to that.
