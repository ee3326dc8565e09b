"""The entry point of a decoder that replaces a failed one. Its argument is the server's pid.

Its imports need a core for as long as many batches, which admission has not planned for. So they
run in a niced thread: an unprivileged main thread could not lower its niceness again.
"""

import importlib
import os
import sys
import threading

_MODULE = "mirabel.box.serving.decoders"
_IMPORT_NICENESS = 10  # a tenth of a worker's share, so that an overload does not prevent the start


def _import_module() -> None:
    os.nice(_IMPORT_NICENESS)
    importlib.import_module(_MODULE)


if __name__ == "__main__":
    importer = threading.Thread(target=_import_module)
    importer.start()
    importer.join()
    importlib.import_module(_MODULE).run_replacement(int(sys.argv[1]))
