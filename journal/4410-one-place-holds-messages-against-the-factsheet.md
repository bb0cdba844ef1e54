# 4410. One place holds each message against the factsheet

Each limit of a factsheet was checked where its field was written, or not at all. Bugs 4035, 4068 and 4069 were limits that one writer had forgotten, and each time the fault named no cause or the wrong one.

Every order and instant action now passes `breaches.py` as it is sent. That checks ids, the lengths of arrays and keys, and each action's scope, blocking type and types of values. The writer keeps to the factsheet wherever it has a choice, and converts a layout's text to the listed type.

What is left comes from the layout or the robot's file. There were three options for it:

| option | why it was or was not chosen |
| --- | --- |
| Trim the message until it fits. | It would drop a door's action, or make a lamp's action stop the vehicle. |
| Give no work. | Real factsheets often list less than their vehicles take, so working sites would stop. |
| Send it, and name the breach if the vehicle refuses. | Chosen. The standard has the vehicle refuse what it can't do, and the log names the breach at once. |

What bears on contact is different. It gives no work ([4034](bugs/4034-an-oversize-vehicle-got-work.md)).

The texts and schemas that were read are those of 2.0.0, 2.1.0, 3.0.0 and 3.0.1 in github.com/VDA5050/VDA5050. No figures were measured.
