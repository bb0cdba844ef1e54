# 4262. An upgrade stopped the stands without a word

## How it showed
It was found by the tester of defaults and records. A vehicle was named only in the file on its robot's machine. `skerry upgrade` raised the level with no objection, and no stand loaded that vehicle afterwards.

## Cause
The check took a `bench` table or a missing file for a vehicle that a stand may load.

## Fix
On a site with real vehicles, a node counts as blind unless its file in the folder shows otherwise.

## Test
`test_a_real_vehicle_whose_file_is_only_on_its_machine_counts_as_blind`.

## Cost
Such a site has to copy its nodes' files into the folder before the raise, or accept the risk.
