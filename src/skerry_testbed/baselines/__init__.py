"""The two strategies against which the default is measured."""
