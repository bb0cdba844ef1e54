# 4006. A drop that takes no parameters put rejects down a chute

The tester of connectors found it. The factsheet listed `drop` with no `actionParameters`, which by the standard means that it has none. Skerry read that as "takes any", and ordered a reject that the vehicle dropped into the chute.

Such a vehicle now gets no work, and has the fault `factsheet`. Some vehicles leave the list out and obey parameters all the same, so `takes_unlisted_parameters` overrules that. Their robots need that setting after the upgrade.

The test is `test_a_drop_that_lists_no_parameters_takes_none`.
