"""The tenant API of release 4."""

from hitless.cloud.api.service import Api
from hitless.protocol.supervised import run_service
from hitless.releases.v3.features import FEATURES
from hitless.releases.v4.rows import ROW_FORMATS

if __name__ == "__main__":
    run_service(lambda context: Api(context, ROW_FORMATS, FEATURES))
