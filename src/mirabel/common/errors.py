"""The two kinds of error that a command reports as one line, without a traceback."""

import errno
import ssl
import zipfile

# These say that a path, its permissions or its content is wrong. Any other may pass by itself.
_PERMANENT_ERRNOS = (
    errno.ENOENT,
    errno.ENOTDIR,
    errno.EISDIR,
    errno.ELOOP,
    errno.ENAMETOOLONG,
    errno.EACCES,
    errno.EPERM,
    errno.EINVAL,
    errno.ESPIPE,
)


class OperationError(Exception):
    """A valid operation failed. The command exits with status 1."""


class InputError(Exception):
    """An argument or input file is invalid. The command exits with status 2."""


def create_read_error(cause: BaseException, message: str) -> InputError | OperationError:
    """Classify a failure to read a file. systemd restarts a node only after an `OperationError`."""
    if isinstance(cause, zipfile.BadZipFile) and isinstance(cause.__context__, OSError):
        cause = cause.__context__  # `ZipFile` reports a failed read as "not a zip file"
        message = f"{message} ({cause.strerror})"
    # The `errno` of an `SSLError` is OpenSSL's code, and some decoders raise `OSError` with none.
    if isinstance(cause, OSError) and not isinstance(cause, ssl.SSLError) and cause.errno:
        return InputError(message) if cause.errno in _PERMANENT_ERRNOS else OperationError(message)
    return InputError(message)
