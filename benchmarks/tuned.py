"""Runs any `skerry` command with other settings of the auction.

python benchmarks/tuned.py bundle=4 run scenarios/other/storm.toml --out runs/storm --drain 0
"""

import os
import sys
from ast import literal_eval

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

from skerry import auction
from skerry.cli import main

if __name__ == "__main__":
    pairs = (pair.split("=") for pair in sys.argv.pop(1).split())
    settings = {name: literal_eval(value) for name, value in pairs}
    auction.STRATEGY = auction.tuned(auction.AuctionConfig.of(**settings))
    main()
