"""The processes that carry radio frames between nodes, and decide who hears whom."""
