"""Replicated ledgers: how a task, once saved, outlives crashes, lost disks and changes to the site.

Each induct station owns a ledger with one row for each task. The ledger is held by up to six *replicas*:
the owner and its *mirrors*. It passes through numbered *generations*, which are the views of Viewstamped
Replication (Liskov and Cowling, 2012); "view" means something else in Skerry. A generation is a set of
replicas, each in one *incarnation* (from a start to the next crash), and an initial state.

    replication   Within a generation there is no leader and no log. Rows only grow, any replica may write,
                  and a value is committed once a quorum has held exactly that value.
    generations   Everything else forms a new generation: a restart, a retirement, the replacement of a
                  silent mirror, a new placement. One round of Paxos agrees on its initial state.
    volumes       Where an operator writes off so many replicas that too few are left for that, a majority
                  continues the ledger, and fewer seal it.

Every generation's initial state contains all that was ever committed in earlier ones. A write that it does
not contain is gone for good, since the other replicas replace their rows when they install the generation.
docs/ledger.md explains the protocol, and tests/induct/generations.pml is a model of it.
"""
