"""The textbook strategy, CBBA (Choi, Brunet and How, 2009): the baseline to measure the default against.

Each robot greedily fills an ordered `bundle`. Every node keeps a `book` for each induct station: its open
tasks, their winning bids and winners, and a timestamp for each bidder. Neighbours swap whole `page`s of
these books for ever (`peer`), and the paper's Table 1 (`rules`) settles what they disagree on. A robot
that loses a task releases everything that it added later. Nobody knows its group, so islands work alone.

The paper has rounds, one clock, perfect links and a fixed list of tasks. journal/60-fair-baseline.md lists
what had to change without them.
"""

from skerry.cbba.bidder import CbbaBidder
from skerry.cbba.desk import CbbaDesk
from skerry.hub.strategy import Strategy

STRATEGY = Strategy("cbba", CbbaBidder, CbbaDesk)
