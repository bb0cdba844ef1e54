# 1301. Every station said `full` while a mirror was empty

**How it showed.** A change of timing made seed 0 of `tests/ledger/random_changes.py` fail. On a wire that lost 15%, all ten stations said for half a second that their protection was full.
One had just got a new disk, and lacked two of the ledgers that it mirrors. An operator who replaces disks in turn goes by that answer.

**Cause.** An owner learns of a mirror's restart from its greeting, or from the next heartbeat. The greetings were lost, and the mirror's own ledger had recovered without their addressees.

**Fix.** A station that has started is `degraded` until every other has answered its greeting or has been found silent. With a dead station on the site, that lasts up to 1.5 s.
An owner that is cut off from the mirror for longer still learns of it only by its heartbeat, since neither can know sooner.

**Test.** `test_a_site_is_not_fully_protected_while_the_greetings_of_an_empty_mirror_are_lost`, in `tests/ledger/test_witnesses.py`.

The fix comes from [the work that CI refused](../470-taking-over-refused-work.md).
