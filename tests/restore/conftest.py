"""Gives the restore's modules, which some tests import, the program under test."""

from harness.program import BINARY
from member_command import COMMAND

COMMAND[:] = [str(BINARY), "ledger-member"]
