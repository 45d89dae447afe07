import ssl

import pytest

from hitless.rpc.peer import connect_tls, split_address


@pytest.mark.parametrize(
    ("address", "expected_message"),
    [("web-4..localhost:7001", "invalid host name"), ("localhost:70004", "port above 65535")],
)
async def test_invalid_address_is_refused_and_unreachable(address, expected_message):
    with pytest.raises(ValueError, match=expected_message):
        split_address(address)
    with pytest.raises(ConnectionError, match=expected_message):
        await connect_tls(address, "node", ssl.create_default_context())
