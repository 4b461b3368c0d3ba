"""What the commands print, a module for each. They are called from `cli/`."""
