"""The entry point of the `mirabel` command."""

import contextlib
import os
import sys
from pathlib import Path


def main() -> None:
    # BLAS libraries read these variables on import. A thread pool per process would oversubscribe
    # the machine and make fork() unsafe.
    for variable in ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"):
        os.environ.setdefault(variable, "1")
    with contextlib.suppress(FileNotFoundError):  # the directory has been deleted
        sys.path.append(str(Path.cwd()))  # --model may name a module in the working directory

    from mirabel.cli.application import run_application

    run_application()


if __name__ == "__main__":
    main()
