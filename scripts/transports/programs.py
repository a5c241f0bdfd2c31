"""Builds the programs that come from this repository, today's and older ones."""

import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
OLD_COMMITS = ["a4f87b33", "f9762e5"]
NAMES = ["rig", "hawser", *OLD_COMMITS]


def build(name: str) -> str:
    """The path of a release build of one of NAMES."""
    tree = ROOT / "target/transports" / name if name in OLD_COMMITS else ROOT
    if not tree.exists():
        archive = subprocess.check_output(["git", "archive", name], cwd=ROOT)
        tree.mkdir(parents=True)
        subprocess.run(["tar", "-x"], input=archive, cwd=tree, check=True)
    what = ["-p", "hawser-lab", "--example", "rig"] if name == "rig" else ["-p", "hawser-cli"]
    subprocess.run(["cargo", "build", "--release", "--locked", "--target-dir", "target", *what], cwd=tree, check=True)
    return str(tree / "target/release" / ("examples/rig" if name == "rig" else "hawser"))
