"""The hypervisor of release 2."""

from hitless.protocol.supervised import run_service
from hitless_cloud.releases.v1.checkpoint import add_checkpoint_format
from hitless_cloud.releases.v2.handoff import STATE_CODEC
from hitless_cloud.releases.v2.messages import CODEC
from hitless_cloud.services.hypervisor.service import HypervisorService

_CODEC = add_checkpoint_format(CODEC, versions=(1, 2))

if __name__ == "__main__":
    run_service(lambda context: HypervisorService(context, _CODEC, STATE_CODEC))
