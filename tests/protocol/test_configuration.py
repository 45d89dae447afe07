import pytest

from hitless.linux.files import read_secret
from hitless.protocol.configuration import MAX_TOML_BYTES, ConfigurationError, load_toml
from hitless.rpc.tls import TlsConfig, create_context
from hitless.server.config import OperatorConfig


def test_endless_file_is_refused():
    with pytest.raises(ConfigurationError, match=f"exceed {MAX_TOML_BYTES}"):
        load_toml("/dev/zero", OperatorConfig)


@pytest.mark.parametrize("urls", ['["http://10.1.0.1"]', '["10.1.0.1:7003"]', "[]"])
def test_token_is_never_sent_without_tls(tmp_path, urls):
    (tmp_path / "file").write_text(f'[client]\nurls = {urls}\nauthority = "a"\ntoken_file = "b"')
    with pytest.raises(ConfigurationError, match=r"client\.urls"):
        load_toml(tmp_path / "file", OperatorConfig)


def test_secret_saved_on_windows_is_read(tmp_path):
    (tmp_path / "token").write_text("secret \r\n", encoding="utf-8-sig")
    assert read_secret(tmp_path / "token") == "secret"


@pytest.mark.parametrize("content", [b"", b"hidden\nhidden", "hidden".encode("utf-16")])
def test_unreadable_secret_is_named_and_not_quoted(tmp_path, content):
    (tmp_path / "token").write_bytes(content)
    with pytest.raises(OSError, match=r"/token: expected one line of printable UTF-8 text$"):
        read_secret(tmp_path / "token")


def test_missing_certificate_is_named():
    with pytest.raises(OSError, match=r"/absent\.crt"):
        create_context(TlsConfig("/absent.crt", "", ""), server_side=True)
