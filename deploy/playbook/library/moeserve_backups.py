"""An Ansible module that waits, on a ledger host, until each repository can restore the present."""

import json

from ansible.module_utils.basic import AnsibleModule
from ansible.module_utils.moeserve_common import (CONFIG_DIRECTORY, RolloutError, run_command,
                                                  wait_for_check)

MIN_COMMAND_TIMEOUT_SECONDS = 20


def run_as_postgres(timeout_seconds: float, *command: str) -> str:
    """`timeout` ends the children too, which a hung repository would block."""
    return str(run_command("timeout", "--verbose", "--signal=KILL", str(timeout_seconds),
                           "runuser", "-u", "postgres", "--", *command).stdout)


def check_base_backups(timeout_seconds: float) -> None:
    [stanza] = json.loads(run_as_postgres(
        timeout_seconds, "pgbackrest", f"--config={CONFIG_DIRECTORY}/pgbackrest.conf",
        "--stanza=moeserve", "--log-level-stderr=error", "--log-level-console=off",
        "--output=json", "info"))
    backed_up_keys = {backup["database"]["repo-key"] for backup in stanza["backup"]}
    if problems := [f"repo{repository['key']} has no base backup: {repository['status']['message']}"
                    for repository in stanza["repo"] if repository["key"] not in backed_up_keys]:
        raise RolloutError("; ".join(problems))


def main() -> None:
    module = AnsibleModule(argument_spec={"program": {"required": True},
                                          "timeout_seconds": {"required": True, "type": "float"}})
    timeout_seconds = module.params["timeout_seconds"]
    command_seconds = max(timeout_seconds, MIN_COMMAND_TIMEOUT_SECONDS)
    try:
        wait_for_check(lambda: check_base_backups(command_seconds), timeout_seconds)
        # It also fails if a repository belongs to another ledger.
        run_as_postgres(command_seconds, module.params["program"], "ledger-member", "check-archive")
    except RolloutError as error:
        module.fail_json(msg=f"All hosts are installed, but the backups do not work: {error}; "
                         "see journalctl --unit moeserve-backup")
    module.exit_json(changed=False)


if __name__ == "__main__":
    main()
