import functools

from lockstep.file_system import LOCAL
from lockstep.vault.store.archive import Archive
from lockstep.vault.store.space import Space
from lockstep.vault.util.files import make_folder


def test_an_archive_whose_file_vanished_claims_no_result(tmp_path):
    losses, make = [], functools.partial(make_folder, LOCAL)
    archive = Archive(
        LOCAL, tmp_path / "results", make, Space(LOCAL, tmp_path), lambda: losses.append(1)
    )
    archive.commit([])
    archive.complete = 5
    archive.close()
    (tmp_path / "results/results.db").unlink()
    archive.commit([])
    archive.close()
    assert archive.complete == -1 and losses
