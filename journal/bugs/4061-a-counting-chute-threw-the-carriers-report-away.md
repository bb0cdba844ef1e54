# 4061. A counting chute threw the carrier's report away

The tester of transfers found it. The count had not come 4.5 s after a drop, so the robot's report was acknowledged as unmatched. The station then restarted, and the parcel ended `unconfirmed` in its chute.

The station's account took a sensor that was unread, or still had time, for one that had refuted the drop. It now says `unloading` until then, so the robot keeps its report. If the sensor can't be read, the robot leaves after about 15 s and takes the report along.

The test is `test_a_carrier_keeps_its_report_while_the_count_may_yet_come`.
