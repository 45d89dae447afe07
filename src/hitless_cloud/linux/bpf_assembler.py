"""Encodes eBPF instructions (RFC 9669) for a little-endian machine."""

import enum
import struct
from collections.abc import Iterable
from typing import NamedTuple

Register = enum.IntEnum("Register", "R0 R1 R2 R3 R4 R5 R6 R7 R8 R9 R10", start=0)
_INSTRUCTION = struct.Struct("<BBhI")
_SIZE_CODES = {1: 0x10, 2: 0x08, 4: 0x00, 8: 0x18}
_OPERATION_CODES = {"+=": 0x07, "<<=": 0x67, "=": 0xB7}
_CONDITION_CODES = {"==": 0x15, ">": 0x25, ">=": 0x35, "!=": 0x55}
_REGISTER_OPERAND = 0x08
_PSEUDO_MAP_VALUE = 2


class Instruction(NamedTuple):
    opcode: int
    destination: int = 0
    source: int = 0
    offset: int | str = 0  # A jump has a label.
    immediate: int = 0


Statement = Instruction | str  # A string labels the next instruction.


def _build_binary(opcode: int, register: Register, operand: int, offset: int | str) -> Instruction:
    if isinstance(operand, Register):
        return Instruction(opcode | _REGISTER_OPERAND, register, operand, offset)
    return Instruction(opcode, register, 0, offset, operand)


def assign(register: Register, operation: str, operand: int) -> Instruction:
    """`operand` is a register or a constant."""
    return _build_binary(_OPERATION_CODES[operation], register, operand, 0)


def jump_if(register: Register, condition: str, operand: int, label: str) -> Instruction:
    """The comparison is unsigned. `operand` is a register or a constant."""
    return _build_binary(_CONDITION_CODES[condition], register, operand, label)


def jump_to(label: str) -> Instruction:
    return Instruction(0x05, offset=label)


def load_field(register: Register, base: Register, offset: int, size: int = 8) -> Instruction:
    return Instruction(0x61 | _SIZE_CODES[size], register, base, offset)


def store_field(base: Register, offset: int, register: Register, size: int = 8) -> Instruction:
    return Instruction(0x63 | _SIZE_CODES[size], base, register, offset)


def store_bytes(base: Register, offset: int, content: bytes) -> list[Instruction]:
    return [Instruction(0x72, base, 0, offset + index, byte) for index, byte in enumerate(content)]


def add_atomically(base: Register, offset: int, register: Register) -> Instruction:
    return Instruction(0xDB, base, register, offset)


def load_map_address(register: Register, map_descriptor: int) -> list[Instruction]:
    """Point `register` at the value of an array map that has one element."""
    return [Instruction(0x18, register, _PSEUDO_MAP_VALUE, 0, map_descriptor), Instruction(0)]


def call_helper(number: int, *arguments: int) -> list[Instruction]:
    """Move `arguments` into R1 and up, in order. The result is in R0, and R1 to R5 are lost."""
    moves = [assign(Register(index), "=", value) for index, value in enumerate(arguments, 1)]
    return [*moves, Instruction(0x85, immediate=number)]


def return_value(operand: int) -> list[Instruction]:
    return [assign(Register.R0, "=", operand), Instruction(0x95)]


def assemble_program(statements: Iterable[Statement]) -> bytes:
    instructions: list[Instruction] = []
    labels: dict[str, int] = {}
    for statement in statements:
        if isinstance(statement, str):
            labels[statement] = len(instructions)
        else:
            instructions.append(statement)
    return b"".join(
        _INSTRUCTION.pack(
            item.opcode,
            item.source << 4 | item.destination,
            labels[item.offset] - index - 1 if isinstance(item.offset, str) else item.offset,
            item.immediate & 0xFFFF_FFFF,
        )
        for index, item in enumerate(instructions)
    )
