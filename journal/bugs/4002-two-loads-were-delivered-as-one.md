# 4002. Two loads on one deck were delivered as one

The tester of connectors found it. One pick took two parcels, the vehicle listed both, and both went down one chute. A stand then shifted by one.

`Positions.disorder` looked only at vehicles whose positions have names. Several loads on one position now stop any vehicle with the fault `load_sensor`. The robot also writes into its deck's file at once that it no longer knows its load, so a restart can't deliver the one that a person has left aboard.

The test is `test_two_loads_on_one_deck_go_down_no_chute`. A vehicle that lists a tote and its content as two loads needs `ignore_loads`.
