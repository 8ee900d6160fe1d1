"""A fault harness and a history checker, written from the documentation alone.

They use only the standard library and moeserve's public interfaces; see docs/guarantees.md.
"""
