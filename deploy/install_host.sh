#!/bin/sh
# Usage, as root: install_host.sh HOST.tar
# Replaces this host's generated units and configuration. Starts and restarts nothing.
set -eu
umask 022  # For the directories that tar creates.

tar --list --file "$1" etc/systemd/system/moeserve.target > /dev/null
rm -f /etc/systemd/system/moeserve-*.service
tar --extract --file "$1" --directory /
systemd-sysusers /etc/sysusers.d/moeserve.conf
systemd-tmpfiles --create /etc/tmpfiles.d/moeserve.conf
systemctl enable moeserve.target
# A power loss would otherwise leave empty files.
sync --file-system /etc/moeserve /etc/systemd/system
