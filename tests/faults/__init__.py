"""A fault harness and a history checker, written from the documentation alone.

They use only moeserve's public interfaces; see docs/fault-harness.md.
"""
