"""The tenant API of release 6."""

from hitless.protocol.supervised import run_service
from hitless_cloud.releases.v6.features import FEATURES
from hitless_cloud.releases.v6.rows import ROW_FORMATS
from hitless_cloud.services.api.service import Api

if __name__ == "__main__":
    run_service(lambda context: Api(context, ROW_FORMATS, FEATURES))
