"""Tests that the generator refuses to change the hosts of an existing ledger."""

import pytest

from harness.deployment import INVENTORY_HEADER, run_generator


def format_inventory(ledger_indexes):
    return (INVENTORY_HEADER + '[hosts.worker]\naddress = "10.9.0.100"\n'
            'roles = ["controller", "gateway", "orchestrator", "expert-host"]\n'
            + "".join(f'[hosts.ledger-{index}]\naddress = "10.9.0.{index}"\nroles = ["ledger"]\n'
                      for index in ledger_indexes))


@pytest.mark.parametrize("indexes, is_refused", [
    ((1, 2, 3, 4, 5), True), ((1, 2, 4), True), ((3, 2, 1), False), ((4, 5, 6), False)])
def test_the_hosts_of_a_ledger_are_fixed(tmp_path, indexes, is_refused):
    assert run_generator(format_inventory((1, 2, 3)), tmp_path).returncode == 0

    result = run_generator(format_inventory(indexes), tmp_path)

    assert result.returncode == is_refused, result.stderr
    assert ("must stay ledger-1, ledger-2, ledger-3" in result.stderr) == is_refused
