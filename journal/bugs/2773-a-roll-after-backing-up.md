# 2773: a vehicle that rolls off a bend touches the one behind it

**How it showed.** At 0aa28c74, seed 1017 of `tests/pilot/wandering.py` on tracks had a contact, against promise 9. That run is clean since the timing moved, but 3 of 50 other walks of 40 s on its floor have the same contact.
The vehicles have the default data sheet, accelerate at 0.5 m/s², and turn in no time. Rings with bends of 22.5° and edges of 1 to 2 m had no contact in 112 runs.

**Cause.** In each of the four contacts, a vehicle stood on a bend of about 23°, with 0.75 to 0.78 m between its middle and that of one behind it. In three it was seen to back up to there, which its rear field of 3 cm allows.
It then drove on. A vehicle rolls through a bend of up to 25° without checking its circle, and its rear corner swung out by about 11 cm. This is not [bug 2770](2770-a-drift-into-a-half-turned-neighbour.md), which needs a drift.

**Test.** `tests/pilot/test_a_roll_after_backing_up.py`.

**Fix.** Either of two vehicles may have backed up, so the rule holds for every start from rest. `Base.has_to_turn` orders a turn on the spot, which checks the circle, if the roll would swing a corner further than the rear field and the metres driven since the stand allow. For the default vehicle that is any bend of over 5°. A first version spared drives of under 10 cm, and fuzz seed 37128801 then had this contact on a drive of 5 cm to a cell's middle. Near another track the rule holds on the move too, since 1 of 90 later walks had a vehicle roll through a junction's bend into one that had backed up to its side.
A vehicle that is held up on a middle cancels a step that would begin with such a roll. None of the 50 walks has a contact now, and neither have 50 on other floors.
