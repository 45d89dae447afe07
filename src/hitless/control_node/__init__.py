"""What a control node installs beside HAProxy. The lab uses the same file."""

from pathlib import Path

MONOTONIC_TIME_SOURCE = Path(__file__).with_name("monotonic_time.c")
