"""An Ansible module that waits, on a ledger host, until each repository can restore the present."""

import json

from ansible.module_utils.basic import AnsibleModule
from ansible.module_utils.moeserve_common import (CONFIG_DIRECTORY, RolloutError, run_command,
                                                  wait_for_check)

AS_POSTGRES = ["runuser", "-u", "postgres", "--"]


def check_base_backups() -> None:
    [stanza] = json.loads(run_command(
        *AS_POSTGRES, "pgbackrest", f"--config={CONFIG_DIRECTORY}/pgbackrest.conf",
        "--stanza=moeserve", "--log-level-stderr=error", "--log-level-console=off",
        "--output=json", "info").stdout)
    backed_up_keys = {backup["database"]["repo-key"] for backup in stanza["backup"]}
    if problems := [f"repo{repository['key']} has no base backup: {repository['status']['message']}"
                    for repository in stanza["repo"] if repository["key"] not in backed_up_keys]:
        raise RolloutError("; ".join(problems))


def main() -> None:
    module = AnsibleModule(argument_spec={"program": {"required": True},
                                          "timeout_seconds": {"required": True, "type": "float"}})
    try:
        wait_for_check(check_base_backups, module.params["timeout_seconds"])
        # It also fails if a repository belongs to another ledger.
        run_command(*AS_POSTGRES, module.params["program"], "ledger-member", "check-archive")
    except RolloutError as error:
        module.fail_json(msg=f"All hosts are installed, but the backups do not work: {error}; "
                         "see journalctl --unit moeserve-backup")
    module.exit_json(changed=False)


if __name__ == "__main__":
    main()
