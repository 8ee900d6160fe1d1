"""Calls what a restore shares with the members, which is in src/ledger_member/restore_calls.cc."""

import functools
import json
import subprocess
from typing import Any

from member_config import CONFIG_FILE, MemberConfig

COMMAND: list[str] = []  # Runs `moeserve ledger-member`. Set by main().


def build_member_command(config: MemberConfig) -> list[str]:
    prefix = ["env", f"LD_LIBRARY_PATH={config.library_directory}"] * bool(config.library_directory)
    return [*prefix, str(config.program_file), "ledger-member", f"--config={CONFIG_FILE}"]


def call_member(function: str, *arguments: object) -> Any:
    """Raises OSError if the function fails. Its log lines go to the standard error stream."""
    result = subprocess.run([*COMMAND, "call", function, json.dumps(arguments, default=str)],
                            stdout=subprocess.PIPE, text=True, check=True)
    response = json.loads(result.stdout)
    if "error" in response:
        raise OSError(response["error"])
    return response["result"]


# For functions whose result depends on their arguments alone.
call_pure_function = functools.cache(call_member)
