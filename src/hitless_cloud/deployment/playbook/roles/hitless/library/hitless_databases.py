"""An Ansible module that waits until this control node has the cloud's schema.

With `create`, the primary creates both databases. Each step is idempotent; the schema is last.
"""

import subprocess
import time
from pathlib import Path

from ansible.module_utils.basic import AnsibleModule

PSQL = ("runuser", "-u", "postgres", "--", "psql", "-XAtqw", "--set=ON_ERROR_STOP=1")
STATEMENT_TIMEOUT_S = 60
POLL_INTERVAL_S = 0.2


class QueryError(Exception):
    pass


def run_sql(sql: str, database: str = "postgres") -> str:
    # Without the statement, an error's text cannot contain a password.
    command = (*PSQL, "--set=VERBOSITY=terse", database)
    try:
        result = subprocess.run(
            command, input=sql, capture_output=True, text=True, cwd="/", timeout=STATEMENT_TIMEOUT_S
        )
    except subprocess.TimeoutExpired:
        raise QueryError(f"no answer within {STATEMENT_TIMEOUT_S} s") from None
    if result.returncode:
        raise QueryError(result.stderr.strip())
    return result.stdout.strip()


def has_database(name: str) -> bool:
    return bool(run_sql(f"SELECT 1 FROM pg_database WHERE datname = '{name}'"))


def has_schema() -> bool:
    return has_database("cloud") and bool(run_sql("SELECT to_regclass('version_state')", "cloud"))


def create_databases(schema: str) -> None:
    for name in ("journal", "cloud"):
        if not run_sql(f"SELECT 1 FROM pg_roles WHERE rolname = '{name}'"):
            password = Path(f"/etc/hitless/server/{name}.password").read_text().strip()
            literal = password.replace("'", "''")
            run_sql(f"CREATE ROLE {name} LOGIN PASSWORD '{literal}'")
        if not has_database(name):
            run_sql(f"CREATE DATABASE {name} OWNER {name}")
    run_sql(f"BEGIN; SET ROLE cloud;\n{schema}\n; COMMIT", "cloud")


def main() -> None:
    specification = {
        "schema": {"type": "str", "required": True},
        "create": {"type": "bool", "required": True},
        "timeout_s": {"type": "float", "required": True},
    }
    module = AnsibleModule(specification, no_log=True)
    timeout_s = module.params["timeout_s"]
    deadline, cause = time.monotonic() + timeout_s, ""
    while time.monotonic() < deadline:
        try:
            if has_schema():
                module.exit_json(changed=False)
            if not module.params["create"]:
                # Hosts would compare their guests with an empty database.
                module.fail_json(
                    "the database has no cloud. Pass --new-cloud at the first installation;"
                    " if hosts have guests, restore the database instead"
                )
            cause = "the primary has not created it"
            if run_sql("SELECT pg_is_in_recovery()") == "f":
                create_databases(module.params["schema"])
                module.exit_json(changed=True)
        except QueryError as error:
            cause = str(error)
        time.sleep(POLL_INTERVAL_S)
    module.fail_json(
        f"no cloud database within {timeout_s:g} s: {cause}. A new database needs all three"
        " control nodes; `hitless database status` names what it waits for"
    )


if __name__ == "__main__":
    main()
