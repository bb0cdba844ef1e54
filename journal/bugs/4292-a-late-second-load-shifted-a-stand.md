# 4292. A second load that was listed late shifted a stand

The tester of lifts found it, under `blind-stand`. One pick took two parcels, and the vehicle listed the second 2 s after the first. [Its robot stopped](4002-two-loads-were-delivered-as-one.md), but the stand went on, and each later parcel was delivered as the one before it.

The pick ended at the first state with a load, and nothing tells a stand of what comes later. A pick at a blind stand now ends only once the vehicle has stood for its sensor's lag, as before a drop. A second load then finds the pick still open, which stops the stand.

The test is `test_a_second_load_that_is_listed_late_stops_a_blind_stand`. A VDA 5050 vehicle with a load sensor stays 3 to 5 s longer in the berth of such a stand.
