"""The test bed's commands, which it adds to `skerry` through entry points."""
