"""The textbook strategy, CBBA (Choi, Brunet and How, 2009): the baseline to measure the default against.

Each robot greedily fills an ordered `bundle`. Every node keeps `beliefs` about each induct station: its open
tasks, their winning bids and winners, and a timestamp for each bidder. Neighbours keep exchanging these in
full (`consensus`), and the paper's Table 1 (`conflict_rules`) settles what they disagree on. A robot that
loses a task releases everything that it added later. Islands work alone, and no robot ever charges.

The paper has rounds, one clock, perfect links and a fixed list of tasks. journal/60-fair-baseline.md lists
what had to change without them.
"""

from skerry.model.strategy import Strategy
from skerry_testbed.baselines.cbba.auctioneer import CbbaAuctioneer
from skerry_testbed.baselines.cbba.bidder import CbbaBidder

STRATEGY = Strategy("cbba", CbbaBidder, CbbaAuctioneer)
