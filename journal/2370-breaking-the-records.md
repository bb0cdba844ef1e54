# 2370. Trying to break the records

Restored disks, keepers and the archive were tried on real processes, by a tester who had written none of them. The sites came from `skerry init`, and had one to six induct stations.
Each was judged by what its clients were told, and by the robots' logs of picks and drops. Each trial ran once, unless the table gives a number.

## What broke
- A report called itself complete after a restore ([2370](bugs/2370-a-report-was-complete-after-a-restore.md)).
- A stamp proved nothing once the old disks had saved a task and restarted ([2371](bugs/2371-a-late-stamp-proved-nothing.md)).
- A dated backup beside the files raised a false alarm ([2372](bugs/2372-a-dated-backup-raised-a-false-alarm.md)).
- An archive whose file was removed went on writing to it in silence ([2373](bugs/2373-an-archive-wrote-to-a-removed-file.md)).
- Two restores of a whole site went unnoticed, and a delivered task read 404: a backup from 0.4.0 in an empty folder, and the original files that a move had left behind. Their disks are just as at an upgrade or after a power cut, so the known issues now list them.
  A plan in the new format beside a disk in the old one hints at the first. But a site that signs its plan before its first start looks the same, and would be stopped.

## What held

| trial | result |
| --- | --- |
| Six SIGKILLs in a first start, and 32 rounds of them under load, half with a second kill in the start, and a backup in every third | No alarm, and all 67 saved tasks were there. |
| A tmpfs with no room and with no inodes, two restarts while it was full, a ramfs, a read-only mount, `chown`, a renamed parent folder | No alarm. A restore in place was noticed on both file systems. |
| Every earlier stamp, shown again after a new disk, an evacuation, a new radio key, a new plan, pruning, a power cut, a retirement and a write-off | No alarm. A stamp from an earlier `skerry up` raised none either. |
| Two upgrades of a site of six from 0.4.0, one after SIGKILL with a parcel aboard | All 79 tasks read as before, and each open one was carried once. |
| A whole site moved, twice in a row, with a restart between two `skerry moved`, and one with mirrors | No task ended, and the archive had no gap. Sites of two and three that moved one station at a time raised no alarm. |
| A whole site restored with parcels on its belts and robots | It said `lost`, and picked nothing up twice. |
| Chutes that start last and one by one, and four of five that die | `skerry status` named the keepers. The runbook's steps got the site out, and its next start did not wait. |
| Two archives on one file that were killed in turn, a replaced station, 22 odd barcodes | Each barcode was traced once, and no gap was recorded. |
| An archive on a full disk, and killed there | It said that it was behind, and then had all 40 outcomes. |
| Reports over four changes of daylight time, and the README's examples | The periods were right, and the examples worked as written. |

No real power cut and no step of a clock was tried. Of undated submissions, only the note in `skerry status` was.
