# 2502: the top speed of vehicles with scanners is lowered, and nothing says so (partly open)

**How it showed.** In fuzz seed 37500024, vehicles of 2 m/s drove at 0.26 m/s. One stayed within 3 m of one spot for 61 s on a winding route, against promise 7.

**Cause.** They had no warning field, a response of 0.2 s, 3 m/s² and a `front_m` of 0.2. `SafeSpeeds.of` lowers the top speed until speeding up during the response leaves room for another's turning corner.

**Fix.** A data sheet whose top speed would fall by more than half is refused, with the speed that it allows. For a smaller fall, `skerry plan apply` lists the speed among its changes.
Refusing every fall would have refused the default vehicle without a warning field, which is held to 1.3 m/s. The fuzzer now draws only sheets that are accepted, so seed 37500024 is another case.

**Tests.** The refusals in `tests/pilot/test_pilot.py`, and `tests/pilot/test_data_sheets.py`.

**What is still open.** The refusal ends the silence, but not the stands. Its message offers a lower top speed, and the same sheet with 0.26 m/s stated is accepted.
With that, the seed's floor still had three stands of 61 to 64 s. The fuzzer no longer draws such sheets, so `tests/pilot/test_data_sheets.py` keeps the case, and is expected to fail.
