"""Why a request gets no answer, and the replies that say so."""

from mirabel.box.serving.http import HttpError

REFUSAL_REASONS = {
    "deadline": "the request cannot finish before its deadline",
    "overload": "the task is over its share of a box that is offered more than it can serve",
    "training": "the box reserves compute for training",
    "stale": "the request waited too long in the socket buffer",
    "no_model": "the box does not yet hold the current model",
    "draining": "the box is shutting down",
}
LIMIT_REASONS = ("connections", "memory", "pipeline")  # their replies name the limit
LATE_CAUSES = {
    "stalled": "the server process was paused or not scheduled",
    "slowdown": "the device became slower after admission",
}
# No reply names these: a refusal after the deadline, and a reply that waited behind an earlier one.
DELAYED_REPLY_CAUSES = ("refusal", "pipeline")

REFUSAL_ERRORS = {
    reason: HttpError(503, f"refused: {reason} ({description})")
    for reason, description in REFUSAL_REASONS.items()
}
REFUSAL_REPLIES = {reason: error.encode_reply() for reason, error in REFUSAL_ERRORS.items()}
LATE_REPLIES = {
    cause: HttpError(504, f"late: {cause} ({description})").encode_reply()
    for cause, description in LATE_CAUSES.items()
}
