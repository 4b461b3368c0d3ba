from pathlib import Path

import pytest

from tests.keys.project import write_project


@pytest.fixture(scope="module")
def home(tmp_path_factory: pytest.TempPathFactory) -> Path:
    write_project(home := tmp_path_factory.mktemp("keys"))
    return home
