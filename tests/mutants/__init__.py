"""Mutation testing of the code that bears on safety. See README.md beside this file."""
