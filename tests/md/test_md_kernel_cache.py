"""Where compiled kernels go when the usual folders cannot be written."""

import os
import tempfile
from pathlib import Path

import numba
import pytest

from lockstep.apps.md import kernel_cache


@pytest.fixture
def chosen(tmp_path, monkeypatch):
    (tmp_path / "file").touch()  # Not even root can make a folder below it.
    monkeypatch.setattr(kernel_cache, "__file__", str(tmp_path / "file/kernel_cache.py"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "file"))
    monkeypatch.setenv("NUMBA_CACHE_DIR", "")
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))

    def choose():
        monkeypatch.setattr(numba.config, "CACHE_DIR", "")
        kernel_cache.ensure_writable()
        return Path(numba.config.CACHE_DIR)

    return choose


def test_kernels_go_to_one_private_temporary_folder(tmp_path, chosen):
    assert chosen() == chosen() == tmp_path / f"lockstep-kernels-{os.getuid()}"
    assert chosen().stat().st_mode & 0o777 == 0o700


def test_a_folder_that_others_can_write_is_not_used(chosen):
    usual = chosen()
    usual.chmod(0o777)
    assert chosen() != usual
