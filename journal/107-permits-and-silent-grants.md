# 107. Two answers that silence spoiled

## Mirrors and a permit that they can't commit (bug 385)

Two mirrors of three hold a permit that their dead station may or may not have committed. [The bug's entry](bugs/385-mirrors-hold-a-change-that-they-cannot-commit.md) shows that only 503 is right if the two values read differently.
They differed only in `last_seen`, which a permit moved to the chute. Now only the sequencer moves it: when the carrier is seen waiting, becomes overdue or is given up. The two values read alike, so the mirrors answer.
The cost is that a parcel which is being unloaded on time still shows its induct station. A receipt that can't be committed is visible by nature, and stays a 503.

## A refused retirement that then takes effect (bug 143)

A silent station that holds an earlier grant looks like one that holds none. So a refusal is a 409 only if every station in service has answered, and otherwise a 503 with the same reason and remedy.
The client's own refusal, for a station whose API answers, asks every station likewise.

The cost is that the commonest refusal, too few replicas, now takes the command's whole patience and ends with status 3. Saving an intent on a commit quorum before each grant would keep the 409 wherever two other replicas answer.
It was not built: it needs new stored state, and does nothing for a write-off, which has no quorum.
