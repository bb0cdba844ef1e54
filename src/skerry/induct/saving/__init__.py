"""The writes to the station's own ledger that a client asks for, and the record of those it refused."""
