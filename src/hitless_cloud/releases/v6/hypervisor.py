"""The hypervisor of release 6."""

from hitless.protocol.supervised import run_service
from hitless_cloud.releases.v6.handoff import STATE_CODEC
from hitless_cloud.releases.v6.messages import CODEC
from hitless_cloud.services.hypervisor.runtime import Feature
from hitless_cloud.services.hypervisor.service import HypervisorService

FEATURE_RELEASES: dict[Feature, int] = {"large_writes": 4}

if __name__ == "__main__":
    run_service(lambda context: HypervisorService(context, CODEC, STATE_CODEC, FEATURE_RELEASES))
