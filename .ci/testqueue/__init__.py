"""Runs every test as one queue of jobs, longest first. Linux only. See docs/internals/testing.md."""
