"""The hypervisor of release 4."""

from hitless.cloud.hypervisor.service import HypervisorService
from hitless.protocol.supervised import run_service
from hitless.releases.v4.handoff import STATE_CODEC
from hitless.releases.v4.messages import CODEC

if __name__ == "__main__":
    run_service(lambda context: HypervisorService(context, CODEC, STATE_CODEC))
