import importlib.metadata
import re
import subprocess
import sys
import tomllib
from pathlib import Path

from tools.build_version import RELEASE, compute_version

ROOT = Path(__file__).parents[1]
IMPORT_BOX = """
import importlib, pkgutil, sys
sys.modules.update(dict.fromkeys(sys.argv[1:]))
import mirabel.box, mirabel.cli.application, mirabel.cluster.joining
for module in pkgutil.walk_packages(mirabel.box.__path__, "mirabel.box."):
    importlib.import_module(module.name)
"""


def test_version_differs_with_each_change_of_the_sources(tmp_path):
    def commit_sources():
        for arguments in (["init"], ["add", "."], ["commit", "-m", "Change"]):
            identity = ["-c", "user.name=test", "-c", "user.email=test@example.net"]
            subprocess.run(["git", *identity, *arguments], cwd=tmp_path, check=True)

    (tmp_path / "src").mkdir()
    (tmp_path / "pyproject.toml").touch()
    versions = []
    for index in range(2):
        (tmp_path / "src" / "module.py").write_text(f"VALUE = {index}")
        versions.append(compute_version(tmp_path))
        commit_sources()
        versions.append(compute_version(tmp_path))
    assert len(set(versions)) == 4
    assert compute_version(tmp_path) == versions[-1]
    assert all(version.startswith(f"{RELEASE}+") for version in versions)


def test_a_box_imports_only_what_its_requirements_list():
    dependencies = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["dependencies"]
    lines = (ROOT / "deploy" / "box-requirements.txt").read_text().splitlines()
    requirements = {line for line in lines if not line.startswith("#")}
    assert requirements < set(dependencies)
    omitted = {re.match(r"[\w-]+", item)[0] for item in set(dependencies) - requirements}
    modules = [
        module
        for module, names in importlib.metadata.packages_distributions().items()
        if omitted & {name.lower().replace("_", "-") for name in names}
    ]
    assert "matplotlib" in modules
    subprocess.run([sys.executable, "-c", IMPORT_BOX, "mirabel.harness", *modules], check=True)
