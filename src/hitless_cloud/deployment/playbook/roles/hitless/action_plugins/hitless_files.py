"""Sends a node the digests of its files, and then the contents of those that differ.

Ansible's `copy` takes two round trips for each file, and cannot check all before it writes one.
"""

import base64
import hashlib
from pathlib import Path
from typing import Any

from ansible.errors import AnsibleActionFail
from ansible.plugins.action import ActionBase


class ActionModule(ActionBase):  # type: ignore[misc]
    def run(self, tmp: None = None, task_vars: dict[str, Any] | None = None) -> dict[str, Any]:
        super().run(tmp, task_vars)
        arguments = dict(self._task.args)
        source = Path(arguments.pop("source"))
        files = {
            f"/{path.relative_to(source)}": path.read_bytes()
            for path in sorted(source.rglob("*"))
            if not path.is_dir()
        }
        if not files:
            raise AnsibleActionFail(f"{source} has no files; run `hitless deploy generate`")
        arguments["digests"] = {path: hashlib.sha256(files[path]).hexdigest() for path in files}
        result: dict[str, Any] = self._execute_module(module_args=arguments, task_vars=task_vars)
        if paths := result.get("stale_paths"):
            arguments["contents"] = {path: base64.b64encode(files[path]).decode() for path in paths}
            result = self._execute_module(module_args=arguments, task_vars=task_vars)
        self._remove_tmp_path(self._connection._shell.tmpdir)
        return result
