import asyncio
import sys
from pathlib import Path

from tests.support.control_plane import ADMIN_TOKEN

# JSON Schema cannot state rules such as port_min <= port_max, so some valid documents are refused.
EXCLUDED_CHECKS = "positive_data_acceptance"


async def test_responses_match_the_document(create_cloud, tmp_path):
    cloud = await create_cloud(3)
    process = await asyncio.create_subprocess_exec(
        Path(sys.executable).with_name("schemathesis"),
        *("run", f"https://{cloud.api.control.api_listen}/openapi.json"),
        *("--tls-verify", cloud.api.config.tls.authority),
        *("-H", f"Authorization: Bearer {ADMIN_TOKEN}", "-H", "X-Tenant: alice"),
        *("--checks", "all", "--exclude-checks", EXCLUDED_CHECKS),
        *("--phases", "fuzzing", "--max-examples", "8", "--seed", "1"),
        cwd=tmp_path,
        stdout=asyncio.subprocess.PIPE,
    )
    output, _ = await process.communicate()
    assert process.returncode == 0, output.decode()
