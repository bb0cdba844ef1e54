# Installing, plugins, recorded arrivals and foreign maps

**The problem.** After `pip install`, away from the checkout, there was no scenario to run and no `--version`. A strategy could
only be added by editing `strategies.py`. And a League of Robot Runners warehouse map did something worse than being refused:
`skerry init` wrote 28,144 eject stations without a word, and `skerry sim` died after 14 s with `ushort format requires 0 <= number <= 65535`,
because their names had run past the 16 bits of a node's id.

**Scenarios in the wheel.** Three ways were weighed. Moving `scenarios/` into the package breaks every path in the docs and
benchmarks. A copy goes stale. So `src/skerry/scenarios` is a link to the top folder, which setuptools follows. A test builds and
installs the package from a copy of the tree, deletes that copy, and runs the demo.

**Plugins** are entry points, which pip already manages. They are looked up only when the name is not built in, so a robot's
start doesn't pay for `importlib.metadata`, and a broken plugin harms only the runs that ask for it. `Bidder` and `Desk` became
usable as base classes, with defaults for everything optional.

The first example strategy delivered all 20 parcels of small.toml and **broke promise 2 twenty times**: it never recorded that the
station had named the robot. That is the checker working, and it is exactly what a newcomer would trip over. The example now
records it in three lines, and the guide says why.

**Recorded arrivals** are read when the run's cast is made, not when its load is drawn. The first place was the natural one, but
`skerry sim` clears its output folder before it draws the load, so a typing error in a CSV would have cost the previous run.
Barcodes in the file are ignored: real ones repeat, and are often private.

**The map** is refused, with the two keys that keep some of its stations. Choosing a number silently was rejected: the choice
changes every figure. With `inducts = 20` and `ejects = 100`, the 500 by 140 map runs as it is.

**The systemd template** needed one command for all kinds of node, since an instance name can't be split in a unit file. That is
`skerry node`. `DynamicUser` with `LoadCredential` was the first idea, but a credential is a copy made at the start, and a node
reads its key file again at each new plan. So the unit has a plain system user.
