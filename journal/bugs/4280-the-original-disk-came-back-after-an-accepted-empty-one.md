# 4280. The original disk came back after an accepted empty one

## How it showed
The tester of the ledger booted a site on one computer without its state volume, accepted the loss and saved a task. At the next boot the volume was back. The station served, and the task read 404.

## Cause
A start on an empty disk did not count, so that the right disk could come back (bug 1937). So the start note stayed as it was, however much that run saved.

## Fix
A disk in place of a lost one is on trial, through any number of starts. A replica ends that with the first commit in which its ledger has no gap, or has a row that a client can act on (`DISK_IN_USE`). That commit raises the disk's count, and the note is written before it returns. Mirrors do the same.

## Test
`test_empty_disks_say_that_they_are_in_use_once_the_loss_is_accepted_and_no_earlier`, and `test_the_disk_that_was_lost_is_out_of_date_once_its_replacement_is_in_use`.

## Cost
No format changes, since the signal is the deletion of a key that no disk has. A disk that has caught up from its mirrors outdates the one that it replaced, which then has to catch up too.
