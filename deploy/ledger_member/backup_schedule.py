"""Decides which base backup is due, and whether it expires older ones."""

from backup_repository import SCHEDULED_ANNOTATION, Repository
from wal_history import History

DAY_SECONDS = 86400
FULL_BACKUP_COUNT = 2


def is_managed_manually(repository: Repository) -> bool:
    """The schedule expires nothing in such a repository. It adds only incremental backups, which
    no retention option counts, so the operator's own commands expire nothing earlier either."""
    return repository.key != 1 and repository.has_manual_backup


def select_backup_type(repository: Repository, history: History, has_gap: bool,
                       now: float) -> str | None:
    """Returns the type of the backup that is due. A gap or a restore needs no full one, which
    would expire older backups."""
    is_manual = is_managed_manually(repository)
    if not is_manual and all(now - backup.start_time >= 7 * DAY_SECONDS
                             for backup in repository.backups if backup.type == "full"):
        return "full"
    usable = [backup for backup in repository.backups if backup.is_part_of(history)]
    daily_type = "incr" if is_manual else "diff"
    is_recent = any(now - backup.start_time < DAY_SECONDS for backup in usable
                    if backup.type in ("full", "diff", daily_type))
    if is_recent and not has_gap and not history.has_restore_or_loss(usable[-1].timeline):
        return None
    return daily_type


def list_backup_arguments(repository: Repository, backup_type: str,
                          options: dict[str, str]) -> list[str]:
    """The default retention is no part of `options`, where manual backups would apply it too."""
    arguments = ["backup", f"--repo={repository.key}", f"--type={backup_type}",
                 f"--annotation={SCHEDULED_ANNOTATION}=y"]
    if is_managed_manually(repository):
        return [*arguments, "--no-expire-auto"]
    name = f"repo{repository.key}-retention-full"
    return [*arguments, f"--{name}={options.get(name, FULL_BACKUP_COUNT)}"]
