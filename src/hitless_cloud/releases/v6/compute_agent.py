"""The compute agent of release 6."""

from hitless.protocol.supervised import run_service
from hitless_cloud.releases.v6.messages import CODEC
from hitless_cloud.services.compute.agent import ComputeAgent

if __name__ == "__main__":
    run_service(lambda context: ComputeAgent(context, CODEC))
