"""The hypervisor of release 3."""

from hitless.protocol.supervised import run_service
from hitless_cloud.releases.v3.handoff import STATE_CODEC
from hitless_cloud.releases.v3.messages import CODEC
from hitless_cloud.services.hypervisor.service import HypervisorService

if __name__ == "__main__":
    run_service(lambda context: HypervisorService(context, CODEC, STATE_CODEC))
