"""The files of `make package` serve a completion outside the checkout, without root."""

import os
import re
import shutil
import subprocess

import pytest

from harness.cluster import Cluster
from harness.expectations import assert_stream_matches
from harness.program import REPOSITORY_ROOT

GLIBC_LIBRARY = re.compile(r"lib(c|dl|m|pthread|resolv|rt)\.so")


def find_package(pattern):
    paths = list((REPOSITORY_ROOT / "build/dist").glob(pattern))
    assert len(paths) == 1, f"expected one build/dist/{pattern}; run `make package`"
    return paths[0]


def extract_deb(directory):
    subprocess.run(["dpkg-deb", "--extract", find_package("*.deb"), directory], check=True)
    return directory / "usr/bin/moeserve"


def extract_tarball(directory):
    shutil.unpack_archive(find_package("*.tar.gz"), directory)
    return next(directory.glob("moeserve-*/bin/moeserve"))


@pytest.mark.parametrize("extract", [extract_deb, extract_tarball])
def test_package_serves_a_completion(temporary_directory, extract):
    command = [extract(temporary_directory / "path with spaces")]
    if os.geteuid() == 0:
        shutil.chown(temporary_directory, "nobody")
        command[:0] = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups",
                       "--reset-env"]
    body = {"prompt": "Hello", "max_tokens": 8, "seed": 1}

    cluster = Cluster(temporary_directory, command)
    try:
        stream = cluster.start().make_client().open_stream(body).read_to_end()
        assert_stream_matches(stream, *cluster.run_reference([body]))
    finally:
        cluster.stop()


@pytest.mark.parametrize("extract", [extract_deb, extract_tarball])
def test_package_has_the_files_that_its_manual_refers_to(temporary_directory, extract):
    documentation_directory = extract(temporary_directory).parents[1] / "share/doc/moeserve"
    paths = ["deploy/install_host.sh", "examples/resume_stream.py", "journal/design/full-size.md",
             "src/protocol/cluster/status.proto", "src/protocol/cluster/summary.proto",
             "tools/plot_bench.py"]

    assert [path for path in paths if not (documentation_directory / path).exists()] == []


def test_tarball_needs_no_library_but_glibc(temporary_directory):
    listing = subprocess.check_output(["ldd", extract_tarball(temporary_directory)], text=True)
    libraries = re.findall(r"(\S+) => (\S+)", listing)

    assert libraries
    assert [name for name, path in libraries if not GLIBC_LIBRARY.match(name)
            and not path.startswith(str(temporary_directory))] == []


def test_deb_depends_on_debian_libraries(temporary_directory):
    dependencies = subprocess.check_output(["dpkg-deb", "--field", find_package("*.deb"),
                                            "Depends"], text=True)
    extract_deb(temporary_directory)

    assert "libpq5" in dependencies
    assert not list(temporary_directory.rglob("*.so*"))
