"""Creates the database of a new ledger, which appears with all its roles or not at all."""

import subprocess

from clone import install_new_directory, prepare_new_directory
from member_config import MemberConfig
from observer import NEW_LEDGER_FILE


def create_database(config: MemberConfig) -> bool:
    def quote_password(user: str) -> str:
        return "'" + config.passwords[user].replace("'", "''") + "'"

    directory = prepare_new_directory(config)
    if config.data_directory.joinpath("global/pg_control").exists():
        return False
    if subprocess.run([config.postgres_directory / "initdb", "--data-checksums", "--no-locale",
                       "--encoding=UTF8", "--username=postgres", "--auth=reject",
                       "--no-instructions", directory]).returncode != 0:
        return False
    statements = (f"ALTER ROLE postgres PASSWORD {quote_password('postgres')};\n"
                  "CREATE ROLE replicator LOGIN REPLICATION PASSWORD "
                  f"{quote_password('replicator')};\n"
                  + (config.bootstrap_file.read_text() if config.bootstrap_file else ""))
    # Patroni starts a standby with at least the max_connections of the previous run. An error
    # message must not quote a password.
    if subprocess.run([config.postgres_directory / "postgres", "--single", "-D", directory,
                       "--exit_on_error=on", "--max_connections=25",
                       "--log_min_error_statement=panic", "postgres"],
                      input=statements, text=True, stdout=subprocess.DEVNULL).returncode != 0:
        return False
    (directory / NEW_LEDGER_FILE).touch()
    install_new_directory(config)
    return True
