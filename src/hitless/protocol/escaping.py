"""Escapes the characters that act on a terminal or reorder text: those that are not printable.

Text from tenants, operators, hooks and nodes reaches every output of the product.
"""

import json
import logging

import msgspec


def escape_controls(text: str) -> str:
    """Return `text` as one line of printable characters."""
    if text.isprintable():
        return text
    return "".join(c if c.isprintable() else " " if c.isspace() else ascii(c)[1:-1] for c in text)


def escape_json(document: str) -> str:
    """Return an equivalent document. JSON itself requires escapes only below U+0020."""
    if document.isascii() and "\x7f" not in document:
        return document
    # Once for each distinct character: a tenant's page can repeat one 150,000 times.
    unprintable = (c for c in set(document) if c > "~" and not c.isprintable())
    escapes = {ord(c): json.dumps(c)[1:-1] for c in unprintable}
    return document.translate(escapes) if escapes else document


def encode_json(value: object) -> bytes:
    return escape_json(msgspec.json.encode(value).decode()).encode()


class EscapingFormatter(logging.Formatter):
    """Indents the later lines of a record, so that its text cannot forge another record."""

    def format(self, record: logging.LogRecord) -> str:
        return "\n  ".join(map(escape_controls, super().format(record).split("\n")))
