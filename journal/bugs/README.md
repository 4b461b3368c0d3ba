# Bugs

This folder has one file for each bug that was found in e50d3e7 or later. Each file says how the bug showed, what caused
it, how it was fixed, which test shows it, and what the fix cost. [Earlier bugs](../bugs.md) are in one list.
