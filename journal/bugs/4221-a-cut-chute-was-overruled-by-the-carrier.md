# 4221. A chute whose wire was cut was overruled by the carrier

The tester of clients and connectors found it. A parcel fell beside a counting chute whose wire was cut. The robot took its report to the next chute, and the ledger believed it, since the first was silent.

Only the ledger's answer made a robot forget a refuted report. The chute now says so itself, over the dock link. A robot with other parcels aboard stays for up to 13 s, where it stayed for 10, which covers the slide.

Noting the chute's sensor in the permit would also cover a cut of both links at once. It needs a new field in each row, and would put off every report about a chute that has really crashed.

The test is `test_a_carrier_takes_no_report_elsewhere_that_its_chute_has_refuted`.
