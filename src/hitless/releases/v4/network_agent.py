"""The network agent of release 4."""

from hitless.cloud.network.service import create_network_agent
from hitless.protocol.supervised import run_service
from hitless.releases.v4.flows import LAYOUT
from hitless.releases.v4.messages import CODEC

if __name__ == "__main__":
    run_service(lambda context: create_network_agent(context, CODEC, LAYOUT))
