"""The value types and limits that the tables of a scenario share."""

from typing import Annotated, Literal

from msgspec import Meta

from hitless.protocol.configuration import Name
from hitless_cloud.services.limits import MAX_MEMORY_MIB

MAX_HOST_COUNT = 10_000
MAX_GUEST_COUNT = 250_000
DEFAULT_POOL = "general"
RELEASE_NUMBERS = (1, 2, 3, 4, 5, 6)

Count = Annotated[int, Meta(ge=0, le=MAX_GUEST_COUNT)]
PositiveCount = Annotated[int, Meta(ge=1, le=MAX_GUEST_COUNT)]
Mebibytes = Annotated[int, Meta(ge=1, le=1 << 26)]
GuestMebibytes = Annotated[int, Meta(ge=1, le=MAX_MEMORY_MIB)]
Ratio = Annotated[float, Meta(ge=0, le=1)]
NonNegative = Annotated[float, Meta(ge=0, le=1e9)]
Positive = Annotated[float, Meta(gt=0, le=1e9)]
FormatVersion = Annotated[int, Meta(ge=RELEASE_NUMBERS[0], le=RELEASE_NUMBERS[-1])]
Release = FormatVersion | Name  # As the scenario spells it: the release named "2" is 2.
Network = Literal["management", "tenant", "migration", "storage", "public"]
