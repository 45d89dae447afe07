import subprocess
import sys


def test_checker_is_importable_under_its_released_name():
    program = (
        "from hitless.lab.checker.history import load_history\n"
        "from hitless.lab.checker.verdict import build_report\n"
        "print(load_history.__module__, build_report.__module__)"
    )
    output = subprocess.check_output([sys.executable, "-c", program], text=True)
    assert output.split() == ["hitless_lab.checker.history", "hitless_lab.checker.verdict"]
