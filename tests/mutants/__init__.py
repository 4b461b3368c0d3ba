"""Mutation testing of the code that bears on safety. `docs/mutation.md` says how to run it."""
