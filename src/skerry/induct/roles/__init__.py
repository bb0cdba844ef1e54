"""What the station does for each ledger that it holds, and whether it is fit to answer for that ledger."""
