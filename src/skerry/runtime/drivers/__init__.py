"""Drivers that need no emulator. docs/hardware.md says which are real and which stand in for hardware."""
