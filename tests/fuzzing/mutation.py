"""Spoils data in ways that get past the first check: by its structure, or else by byte."""

import math
import random
import struct
from typing import Any, get_args

import msgspec
from msgspec import inspect

from splitledger.protocol.entries import encode
from splitledger.protocol.messages import Failure
from splitledger.protocol.steps import Reason

_NUMBERS = [0, 1, -1, 32, 33, 64, 2**31 - 1, 2**31, 2**32, 2**63 - 1, 2**64 - 1, -(2**63)]
_FLOATS = [0.0, -1.0, 0.5, 1e30, 1e308, 5e-324, math.inf, -math.inf, math.nan]
_ADDRESSES = ["127.0.0.1:1", "127.0.0.1:99999", "a..b:1", "\0:1"]
_WORDS = [
    *_ADDRESSES,
    "trunk-7",
    "",
    "trunk",
    "trunk-0",
    "hospital-0",
    "hospital-1",
    "hospital-x",
    "operator",
    "../..",
    "\0",
]
# MessagePack that no encoder makes: nested very deep, vast by its header, or not UTF-8.
_TRAPS = [
    b"\x91" * 3000 + b"\0",
    b"\x81\xa1a" * 1200 + b"\0",
    b"\xdd\xff\xff\xff\xff",
    b"\xdf\x7f\xff\xff\xff",
    b"\xc6\x7f\xff\xff\xff",
    b"\xdb\x7f\xff\xff\xff",
    b"\xd7\xff" + b"\xff" * 8,
    b"\xa2\xc3\x28",
]


class Mutator:
    def __init__(self, chance: random.Random) -> None:
        self._chance = chance
        self._seen: list[Any] = [None]  # parts of earlier values, to graft on to later ones

    def packed(self, data: bytes, schema: inspect.Type) -> bytes:
        """Another value than the MessagePack in `data`, which is one of `schema`."""
        spoilt = data
        while spoilt == data:
            draw = self._chance.random()
            if draw < 0.1 or not data:
                spoilt = self.raw(data)
            elif draw < 0.45:
                spoilt = msgspec.msgpack.encode(self._graft(msgspec.msgpack.decode(data), schema))
            else:
                spoilt = msgspec.msgpack.encode(self._change(msgspec.msgpack.decode(data)))
        return spoilt

    def raw(self, data: bytes) -> bytes:
        chance, spoilt = self._chance, data
        while spoilt == data:
            at, size = chance.randint(0, len(data)), chance.choice([1, 1, 2, 8, 100, 4096])
            before, here, after = data[:at], data[at : at + size], data[at + size :]
            flipped = bytes(byte ^ 1 << chance.randrange(8) for byte in here[:1]) + here[1:]
            others = [flipped, chance.randbytes(len(here)), bytes(len(here)), b"\xff" * len(here)]
            spoilt = before + chance.choice([*others, b"", here * 2, b"\n"]) + after
            spoilt = before if chance.random() < 0.1 else spoilt
        return spoilt

    def frame(self, body: bytes, payload: bytes, schema: inspect.Type) -> bytes:
        draw = self._chance.random()
        if draw < 0.06:
            body = encode(Failure(self._chance.choice(get_args(Reason))))
        elif draw < 0.8:
            body = self.packed(body, schema)
        elif draw < 0.92:
            payload = self.raw(payload)
        lengths = [len(body), len(payload)]
        if 0.92 <= draw < 0.97:
            which = self._chance.randrange(2)
            lengths[which] = self._chance.choice([lengths[which] + 1, 1 << 20, 1 << 31, 2**32 - 1])
        whole = b"\1" + struct.pack("!II", *lengths) + body + payload
        return self.raw(whole) if draw >= 0.97 else whole

    def _change(self, value: Any) -> Any:
        """Mostly one leaf, and mostly to something of its own type."""
        chance = self._chance
        self._seen = [*self._seen[-99:], value]
        if chance.random() < 0.05:
            return self._anything()
        match value:
            case list() if len(value) > 1 and chance.random() < 0.85:
                at = chance.randrange(
                    isinstance(value[0], str) and chance.random() < 0.9, len(value)
                )
                return [*value[:at], self._change(value[at]), *value[at + 1 :]]
            case list():
                inner = [self._change(each) for each in value[:1]] + value[1:]
                longer = [*value, self._anything()]
                return chance.choice([inner, inner, longer, value[:-1], value[::-1], value * 32])
            case dict() if value:
                key = chance.choice([*value, *value, chance.choice(_WORDS)])
                return value | {key: self._change(value.get(key))}
            case bool():
                return not value
            case int():
                near = min(2**64 - 1, max(0, value + chance.choice([-2, -1, 1, 2, 5])))
                return chance.choice([near, chance.choice(_NUMBERS)])
            case float():
                return chance.choice(_FLOATS)
            case str():
                return chance.choice([*_WORDS, value * 50])
            case bytes():
                return self.raw(value)
        return self._anything()

    def _anything(self) -> Any:
        kinds = [_NUMBERS, _FLOATS, _WORDS, self._seen, [*map(msgspec.Raw, _TRAPS)], [None, [], {}]]
        return self._chance.choice(self._chance.choice(kinds))

    def _graft(self, value: Any, schema: inspect.Type) -> Any:
        """Some part of it is replaced by another that the schema allows there."""
        chance = self._chance
        match schema:
            case inspect.UnionType() if isinstance(value, list) and chance.random() < 0.7:
                tags = {getattr(each, "tag", None): each for each in schema.types}
                return self._graft(value, tags.get(str(value[0]), inspect.AnyType()))
            case inspect.StructType(array_like=True) if len(value) > bool(schema.tag):
                at = chance.randrange(bool(schema.tag), len(value))
                kind = schema.fields[at - bool(schema.tag)].type
                return [*value[:at], self._graft(value[at], kind), *value[at + 1 :]]
            case inspect.ListType() | inspect.VarTupleType() if value:
                return [*value[:-1], self._graft(value[-1], schema.item_type)]
        return self._invent(schema)

    def _invent(self, schema: inspect.Type) -> Any:
        """A value of the right shape, so that every message is tried, and not only the usual."""
        chance, invent = self._chance, self._invent
        match schema:
            case inspect.UnionType():
                return invent(chance.choice(schema.types))
            case inspect.StructType():
                fields = {field.encode_name: invent(field.type) for field in schema.fields}
                tag = [schema.tag] if schema.tag else []
                return [*tag, *fields.values()] if schema.array_like else fields
            case inspect.ListType() | inspect.VarTupleType():
                return [invent(schema.item_type) for _ in range(chance.randrange(3))]
            case inspect.TupleType():
                return [invent(each) for each in schema.item_types]
            case inspect.DictType():
                return {invent(schema.key_type): invent(schema.value_type)}
            case inspect.LiteralType():
                return chance.choice(schema.values)
        leaves = {
            inspect.IntType: [*range(4)] * 20 + _NUMBERS,
            inspect.FloatType: _FLOATS,
            inspect.StrType: _WORDS,
            inspect.BytesType: [bytes(16)] * 9 + [b""],
            inspect.BoolType: [False, True],
        }
        return chance.choice(leaves.get(type(schema), [None]))
