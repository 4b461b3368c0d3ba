"""Mutation testing of the code that bears on safety. See docs/explanation/testing.md."""
