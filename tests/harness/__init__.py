"""Test support that uses only moeserve's commands and HTTP API."""
