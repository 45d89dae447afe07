"""The network agent of release 6."""

from hitless.protocol.supervised import run_service
from hitless_cloud.releases.v6.flows import LAYOUT
from hitless_cloud.releases.v6.messages import CODEC
from hitless_cloud.services.network.service import create_network_agent

if __name__ == "__main__":
    run_service(lambda context: create_network_agent(context, CODEC, LAYOUT))
