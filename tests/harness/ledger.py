"""Runs the administration commands and SQL on a ledger."""

import json

from harness.program import run_moeserve
from harness.replication import open_session


class Ledger:
    """Runs the administration commands with one URL."""

    def __init__(self, url, url_file):
        self.url = url
        self.url_file = url_file
        url_file.write_text(url)

    def run_command(self, *arguments, check=True):
        return run_moeserve(*arguments, "--ledger-url-file", self.url_file, check=check)

    def read_report(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def list_key_ids(self, tenant):
        return [key["key_id"] for key in self.read_report("tenant", "list-keys", tenant)]

    def count_requests(self):
        return sum(row["requests"] for row in self.read_report("usage"))

    def run_sql(self, statement):
        with open_session(self.url) as session:
            return session.run_sql(statement)


def get_ledger(cluster):
    return Ledger(cluster.read_description()["ledger_url"], cluster.directory / "url")
