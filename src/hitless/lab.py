"""The checker's documented names: `hitless.lab.checker` is `hitless_lab.checker`."""

import importlib
import sys

for _name in ("checker", "checker.history", "checker.verdict"):
    sys.modules[f"{__name__}.{_name}"] = importlib.import_module(f"hitless_lab.{_name}")
