# 2120. A disk notices its restore

## The problem
A site whose disks are all restored looks like one after a power cut ([bug 1127](bugs/1127-a-single-copy-went-back-in-silence.md)). The files' contents can't tell the two apart, but the file system can.
The check must never fire at a restart, a power cut, a reboot, a step of the clock, or a `chown` of the volume as a container starts.

## The options

| what the disk stores | why it lost |
| --- | --- |
| The inode's number | `rm -r state && cp -a backup state` can get the same number again, and some file systems renumber at each mount. |
| The device's number | It changes at a reboot. |
| The time of its last write, to compare with the file's ctime | This was the first trial, and it noticed `cp`, `cp -a`, `tar` and a renamed backup. But a `chown` or `chmod` raises the ctime just as `cp -a` over the file does, and Kubernetes does that at every start. It also needs a slack for power cuts, and a clock that never steps. |
| The file's time of birth | Nothing false, but it misses a restore that writes over the files in place. |
| **The time of birth of an empty file, whose name has the number of the last commit** | Chosen (`runtime/drivers/restore_mark.py`). A restore in place leaves the later name behind. A restore that deletes that name has to make the old one anew. No clock is read. |

After `cp -a` in place, every inode and every byte is as after a power cut and a `chown`. So only a change to the folder can show that restore. A backup may be taken at any instant, so every commit makes one.

It noticed `cp`, `cp -a`, `tar`, a renamed backup, and `rsync` with and without `--inplace` and `--delete`, and `cp -a` on tmpfs and on an ext4 with no times of birth too.
It stayed quiet after a `chown`, a bind mount, a mount of the same ext4 on another device, and three mounts of an overlay. Files that begin in an overlay's lower layer raise one alarm if a `chown` copies them up. No real power cut was tried.

## What it costs
A commit takes one rename, which is not synced. These are the medians of 500 commits of one row, in µs, on ext4 and four busy cores. The runs alternated, and the difference is within their spread.

| the count's sync | without the mark | with it |
| --- | --- | --- |
| lags (three hosts or more) | 1,364, 488, 471 | 556, 523, 490 |
| at each commit | 557, 501, 443 | 500, 507, 488 |

A start takes two more syncs. A tool that copies the folder of a busy station may report that the mark has vanished, and such a copy counts as restored like any other.

## What the ledger does with it
A copy may be a backup or a move, and only an operator knows which. The first idea was to count it among the lost disks, and to use the marks of a loss.
But those marks make the ledger ignore a keeper's later proof, so a dismissal would have hidden a real loss. A restore therefore has a mark of its own, `restored_epoch`.

Only the disks that hold ledgers have the check. The promises let any number of eject stations and robots come back old, so nothing rests on the age of their files.

## The stamp
A stamp has the highest number that is both committed and synced. A lone replica counts a row as committed before its sync, and `/healthz` waits for no sync, so the committed number alone could have accused a station after a crash.
The stamp also has the epoch of the last accepted loss. Without that, the first client to return after an acceptance would have raised the same alarm again.
A stamp's tag costs one HMAC for each request, and one for each new number.
