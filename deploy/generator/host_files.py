"""Collects the configuration files and systemd units of one host."""

import io
import tarfile
import time
from pathlib import Path

CONFIG_DIRECTORY = "/etc/moeserve"
UNIT_DIRECTORY = "/etc/systemd/system"

UNIT_TEMPLATE = """\
[Unit]
Description=moeserve {name}
Wants=network-online.target
After={after}
PartOf=moeserve.target
StartLimitIntervalSec=0

[Service]
Type=exec
ExecStart={command}
Restart=always
RestartSec=1
KillMode=mixed
TimeoutStopSec={stop_timeout_seconds}
LimitNOFILE=524288
NoNewPrivileges=yes
ProtectSystem=strict
ProtectHome=yes
PrivateTmp=yes
"""

TARGET_TEMPLATE = """\
[Unit]
Description=All moeserve services of this host
Wants={units}

[Install]
WantedBy=multi-user.target
"""


class HostFiles:
    def __init__(self) -> None:
        self._contents: dict[str, str] = {}  # By absolute path.
        self._secret_groups: dict[str, str] = {}  # By absolute path.
        self._units: list[str] = []

    def add_file(self, path: str, content: str) -> None:
        self._contents[path] = content

    def add_config(self, name: str, content: str, group: str | None = None) -> str:
        """Returns the path on the host. With group, only root and that group can read the file."""
        path = f"{CONFIG_DIRECTORY}/{name}"
        self.add_file(path, content)
        if group:
            self._secret_groups[path] = group
        return path

    def add_service(self, name: str, command: str, settings: list[str],
                    stop_timeout_seconds: int = 60) -> None:
        """settings are further lines of [Service]. systemd stops services in reverse order."""
        unit = f"moeserve-{name}.service"
        header = UNIT_TEMPLATE.format(
            name=name, command=command, stop_timeout_seconds=stop_timeout_seconds,
            after=" ".join(["network-online.target", *self._units]))
        self.add_file(f"{UNIT_DIRECTORY}/{unit}", header + "\n".join(settings) + "\n")
        self._units.append(unit)

    def get_contents(self) -> dict[str, str]:
        """Returns a copy of the added files, by absolute path."""
        return dict(self._contents)

    def list_units(self) -> list[str]:
        return list(self._units)

    def write_archive(self, path: Path) -> None:
        """Writes a tar archive to extract in /. It has no directory entries, which would change
        the modes of existing directories. Secrets belong to root until systemd-tmpfiles runs."""
        contents = self._contents | {
            f"{UNIT_DIRECTORY}/moeserve.target": TARGET_TEMPLATE.format(
                units=" ".join(self._units)),
            "/etc/sysusers.d/moeserve.conf": "u moeserve - moeserve\n",
            "/etc/tmpfiles.d/moeserve.conf": f"d {CONFIG_DIRECTORY} 0755 root root\n" + "".join(
                f"z {secret} 0640 root {group}\n" for secret, group in self._secret_groups.items())}
        with tarfile.open(path, "w") as archive:
            for file_path, content in sorted(contents.items()):
                data = content.encode()
                member = tarfile.TarInfo(file_path.removeprefix("/"))
                member.size = len(data)
                member.mtime = int(time.time())
                member.mode = 0o600 if file_path in self._secret_groups else 0o644
                archive.addfile(member, io.BytesIO(data))
