"""The test bed: an emulated warehouse that runs Skerry's nodes, and checks what they did."""

from skerry.compiled import use_if_built

BUILD = use_if_built(__file__)
