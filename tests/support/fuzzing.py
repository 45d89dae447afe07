"""Seeded mutations of valid input."""

import random

_BOUNDARY_VALUES = (
    *(
        b"\x00",
        b"\x7f",
        b"\x80",
        b"\xff",
        b"\xff" * 4,
        b"\x00" * 4,
        b"\xc0",
        b"\xdd\xff\xff\xff\xff",
    ),
    *(b"0", b"-", b".", b'"', b"\n", b"[", b"{", b"9" * 400, b"1e999", b"nan", b"inf", b"null"),
    *(b"[" * 5000, b"\x91" * 5000),  # Nesting, in text and in MessagePack.
)


def generate_mutations(samples, count, seed=1):
    """Yield `count` inputs, each a sample with one to three edits."""
    generator = random.Random(seed)
    for _ in range(count):
        content = bytearray(generator.choice(samples))
        for _ in range(generator.choice((1, 1, 2, 3))):
            start = generator.randrange(len(content) + 1)
            source = generator.randrange(len(content) + 1)
            end = start + generator.choice((0, 1, 1, 1, 4, len(content)))
            content[start:end] = generator.choice(
                (
                    b"",
                    generator.randbytes(1),
                    generator.randbytes(4),
                    generator.choice(_BOUNDARY_VALUES),
                    content[source : source + generator.randrange(1, 40)],
                )
            )
        yield bytes(content)


def check_parser(parse, samples, error_types, count=2000):
    """`parse` accepts every sample, and accepts each mutation or raises one of `error_types`."""
    for sample in samples:
        parse(sample)
    rejected_count = 0
    for content in generate_mutations(samples, count):
        try:
            parse(content)
        except error_types:
            rejected_count += 1
        except Exception as error:
            error.add_note(f"input: {content[:2000]!r}")
            raise
    assert 0 < rejected_count < count
