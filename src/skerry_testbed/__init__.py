"""The test bed: an emulated warehouse that runs Skerry's nodes, and checks what they did."""
