# 2063. The console's words for an operator's slips

| it did | it does |
| --- | --- |
| A mistyped chute showed the station's regular expression. | The console checks the name against the floor, and says that there is no such chute. |
| A wrong token read like none. | The page says that the token is not one of the fleet's. |
| The redirect's field kept the last parcel's chute. | The field is cleared with each parcel. |
| A cancelled parcel was said to have left the belt. | The station says that the task has ended. |
| Chutes' numbers were grey on green. | They are nearly white. |

`test_an_operators_slips_are_named_plainly` holds the first four.
