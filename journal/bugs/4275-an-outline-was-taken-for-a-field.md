# 4275. An oversize outline was taken for a scanner's field

The tester of vehicles found it. An envelope that reached 0.6 m ahead got work with `body_m = 0.7`, since its description mentioned the scanner's housing. So did one named `body_with_safety_edge`.

Any of eight words exempted an envelope, and three of them also describe bodies. An envelope is now exempt if its name says `field`, as the manual has it, or if its words name a field or a zone and no body.

The tests are in `test_a_vehicle_that_may_not_fit_the_data_sheet_gets_no_order`. The cost is that a field which is only called `safety` or `speed_1` keeps its vehicle from work until it is renamed.
