# 4451. A chute at which drops failed put every robot out of service

The tester of transfers found it, as a variant of bug 4051. Each robot gave its drop up after 60 s and took the blame, and the chute stayed in service.

A vehicle whose sensor shows the parcel still aboard now stays in service, unless its drops fail at two chutes in a row, or at a reject lane. The chute counts as full ([the design](../4450-one-rule-for-a-blocked-chute.md)).

A robot whose own lift is broken now tries one chute three times, which holds that chute up for about five minutes. A vehicle with no load sensor still stops at its first failure, since nothing shows where its parcel is.

The tests are the last four in tests/induct/test_chutes_with_faults.py.
