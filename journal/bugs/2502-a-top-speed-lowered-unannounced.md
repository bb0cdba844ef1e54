# 2502: the top speed of vehicles with scanners is lowered, and nothing says so

**Open.**

**How it showed.** In fuzz seed 37500024, vehicles of 2 m/s drove at 0.26 m/s. One stayed within 3 m of one spot for 61 s on a winding route, against promise 7.

**Cause.** They had no warning field, a response of 0.2 s, 3 m/s² and a `front_m` of 0.2. `SafeSpeeds.of` lowers the top speed until speeding up during the response leaves room for another's turning corner.

**Test.** Seed 37500024 in `tests/pilot/test_open_scanner_seeds.py`.

**What might fix it.** `skerry plan apply` could print the speeds that follow from a data sheet, and refuse one whose top speed falls by more than half.
