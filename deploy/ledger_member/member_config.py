"""Reads what a restore needs of ledger-member.json; see src/ledger_member/io/member_config.h."""

import dataclasses
import json
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).parent
CONFIG_FILE = SOURCE_DIRECTORY.parent / "ledger-member.json"


@dataclasses.dataclass(frozen=True)
class MemberConfig:
    state_directory: Path
    postgres_directory: Path  # Of PostgreSQL's programs.
    postgres_port: int
    program_file: Path
    library_directory: Path | None
    backup_config_file: Path | None  # Of pgBackRest.

    @property
    def data_directory(self) -> Path:
        return self.state_directory / "data"


def load_member_config() -> MemberConfig:
    """Paths in the file are relative to its directory."""
    fields = json.loads(CONFIG_FILE.read_text())
    paths = {name: CONFIG_FILE.parent / value for name, value in fields.items()
             if name.endswith(("_directory", "_file"))}
    [port] = [member["postgres_port"] for member in fields["members"]
              if member["name"] == fields["name"]]
    return MemberConfig(paths["state_directory"], paths["postgres_directory"], port,
                        paths["program_file"], paths.get("library_directory"),
                        paths.get("backup_config_file"))
