"""Users' text on its way to a terminal."""


def escape_control_characters(text: str) -> str:
    return "".join(item if item.isprintable() else repr(item)[1:-1] for item in text)
