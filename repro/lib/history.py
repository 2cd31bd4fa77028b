"""Earlier builds, made from this repository's history."""

import fcntl
import os
import shutil
import subprocess
from pathlib import Path

RELEASED = "09c368c4"
PRODUCT = Path(os.environ["PRODUCT"])


def built(commit: str = RELEASED) -> str:
    """A built checkout, which is kept under build/. EARLIER may name one of the last release."""
    if commit == RELEASED and os.environ.get("EARLIER"):
        return os.environ["EARLIER"]
    home = PRODUCT / f"build/commit-{commit}"
    home.parent.mkdir(exist_ok=True)
    with open(f"{home}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (home / "built").exists():
            shutil.rmtree(home, ignore_errors=True)
            home.mkdir()
            sources = subprocess.run(["git", "-C", PRODUCT, "archive", commit], stdout=subprocess.PIPE, check=True)
            subprocess.run(["tar", "x", "-C", home], input=sources.stdout, check=True)
            quick = os.environ | {"CUTLINE_NO_TRAINING": "1", "CUTLINE_COMMIT": commit}
            subprocess.run([home / "bin/cutline", "build"], env=quick, check=True)
            (home / "built").touch()
    return str(home)
