"""The modules of run_cluster.py. They use only the standard library."""
