"""The keys, tokens and passwords of a lab. All machines of one lab use the same ones."""

import hashlib
import hmac
import secrets
from pathlib import Path
from typing import Literal

import msgspec

from hitless.linux.files import write_file
from hitless.node.certificates.issuance import (
    Credential,
    ReleaseKeys,
    create_authority,
    create_release_keys,
)
from hitless_lab.description import LabError


class LabCredentials(msgspec.Struct, frozen=True):
    authority: Credential
    release_keys: ReleaseKeys
    secret: bytes
    format_version: Literal[1] = 1

    def derive_token(self, purpose: str) -> str:
        return hmac.new(self.secret, purpose.encode(), hashlib.sha256).hexdigest()[:40]


def create_credentials() -> LabCredentials:
    return LabCredentials(
        create_authority("hitless lab"),
        create_release_keys(),
        secrets.token_bytes(32),
    )


def save_credentials(credentials: LabCredentials, path: Path) -> None:
    write_file(path, msgspec.json.encode(credentials), sync=False)


def load_credentials(path: Path) -> LabCredentials:
    try:
        return msgspec.json.decode(path.read_bytes(), type=LabCredentials)
    except (OSError, msgspec.DecodeError) as error:
        raise LabError(f"{path} holds no lab credentials: {error}") from None
