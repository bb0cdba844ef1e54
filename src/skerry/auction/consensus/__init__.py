"""What the members of a group agree on: who claims each parcel, and which robots still stand by their claims.

Both are conflict-free replicated data types (CRDTs). Two copies merge to the same result in any order and
any number of times, so a lost frame and the reunion of two islands are one case.
"""
