# Bugs

This folder has one file for each bug that has been fixed or worked on, named after the bug's number. Some numbers were never used.
Each says how the bug showed, its cause, the fix, the test that holds it, what the fix cost, and what was tried and failed.
The bugs that are still open are the [known issues](../../docs/known-issues.md), under the same numbers.
