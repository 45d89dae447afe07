"""The hypervisor of release 5."""

from hitless.protocol.supervised import run_service
from hitless_cloud.releases.v1.checkpoint import add_checkpoint_format
from hitless_cloud.releases.v5.handoff import STATE_CODEC
from hitless_cloud.releases.v5.messages import CODEC
from hitless_cloud.services.hypervisor.runtime import Feature
from hitless_cloud.services.hypervisor.service import HypervisorService

FEATURE_RELEASES: dict[Feature, int] = {"large_writes": 4}
_CODEC = add_checkpoint_format(CODEC, versions=(4,))

if __name__ == "__main__":
    run_service(lambda context: HypervisorService(context, _CODEC, STATE_CODEC, FEATURE_RELEASES))
