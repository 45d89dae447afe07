import json
import subprocess
import sys

from hypothesis import given
from hypothesis.strategies import text

from hitless.cli.formatting import escape_line, style
from hitless.protocol.escaping import encode_json


@given(text())
def test_json_is_printable_and_decodes_to_the_same_value(value):
    document = encode_json({value: [value]}).decode()
    assert document.isprintable()
    assert json.loads(document) == {value: [value]}


def test_line_keeps_only_its_styles():
    styled = style("paused", "red", bold=True)
    assert escape_line(f"{styled} é\x1b[8m\x9b") == f"{styled} é\\x1b[8m\\x9b"


def test_log_record_cannot_forge_another_or_act_on_a_terminal():
    program = (
        "import logging; from hitless.protocol.supervised import configure_process;"
        r"configure_process('api'); logging.error('%s', 'a\nforged\x1b\u202e')"
    )
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert result.stderr.endswith(" ERROR a\n  forged\\x1b\\u202e\n")
