#!/usr/bin/env python3
"""Hashes one shard's rows again, and compares them with a Tidemark proof.

It follows docs/reference/checksum.md and shares no code with Tidemark. It needs Python 3.8, psql, sort and openssl.
For a large shard it also needs cc, and lanes.c beside it. Without them it is about a hundred times slower.
"""
from __future__ import annotations

import argparse
import array
import base64
import collections
import concurrent.futures
import ctypes
import datetime
import functools
import hashlib
import itertools
import json
import math
import multiprocessing
import os
import re
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from typing import NamedTuple

# BLAKE3, from its specification.

IV = (0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19)
SHUFFLE = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
MIXES = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15), (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))
CHUNK_START, CHUNK_END, PARENT, ROOT = 1, 2, 4, 8


def compress(chain, block, counter, flags, count=1):
    """Gives 64 bytes for each of count counters. They are worked on at once, 64 bits apart in one long integer."""
    ones = int.from_bytes(b"\1\0\0\0\0\0\0\0" * count, "little")
    mask = 0xFFFFFFFF * ones
    m = [word * ones for word in struct.unpack("<16I", block.ljust(64, b"\0"))]
    h = [word * ones for word in struct.unpack("<8I", chain)]
    v = h + [word * ones for word in IV[:4]] + [sum(counter + i << 64 * i for i in range(count)), 0, len(block) * ones, flags * ones]
    for _ in range(7):
        for i, (a, b, c, d) in enumerate(MIXES):
            for word, first, second in ((m[2 * i], 16, 12), (m[2 * i + 1], 8, 7)):
                v[a] = v[a] + v[b] + word & mask
                x = v[d] ^ v[a]
                v[d] = (x >> first | x << 32 - first) & mask
                v[c] = v[c] + v[d] & mask
                x = v[b] ^ v[c]
                v[b] = (x >> second | x << 32 - second) & mask
        m = [m[i] for i in SHUFFLE]
    words = [v[i] ^ v[i + 8] for i in range(8)] + [v[i + 8] ^ h[i] for i in range(8)]
    by_word = [struct.unpack(f"<{count}Q", word.to_bytes(8 * count, "little")) for word in words]
    return b"".join(struct.pack("<16I", *output) for output in zip(*by_word))


def top_node(data, chunk):
    """Gives the arguments of the last compression of the tree over data, whose first chunk has this number."""
    chain = struct.pack("<8I", *IV)
    if len(data) > 1024:
        left = 1 << (len(data) - 1).bit_length() - 1
        halves = top_node(data[:left], chunk), top_node(data[left:], chunk + left // 1024)
        return chain, b"".join(compress(*half)[:32] for half in halves), 0, PARENT
    flags = CHUNK_START
    while len(data) > 64:
        chain, data, flags = compress(chain, data[:64], chunk, flags)[:32], data[64:], 0
    return chain, data, chunk, flags | CHUNK_END


def blake3(data, length=32):
    chain, block, _, flags = top_node(data, 0)
    return compress(chain, block, 0, flags | ROOT, (length + 63) // 64)[:length]


# The checksum.


def uvarint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + uvarint(n >> 7)


def entries_of(column: dict, values: list[bytes | None]) -> list[bytes]:
    """One column's entries in the images of some rows. A row that has none gets empty bytes."""
    id, birth = uvarint(column["id"]), bytes.fromhex(column["birth"]) if "birth" in column else None
    heads = {length: id + uvarint(length) for length in {len(value) for value in values if value is not None}}
    return [b"" if value == birth else b"\0N" + id if value is None else heads[len(value)] + value for value in values]


def elements_of(entries: dict[int, list[bytes]], binding: list[int], rows: int) -> list[bytes]:
    """What some rows add to their table's lanes, from their entries by rising column id. With a binding, their keys come first."""
    if not binding:
        return list(map(b"".join, zip(*entries.values()))) if entries else [b""] * rows
    keys = list(map(b"".join, zip(*(entries[id] for id in sorted(binding)))))
    return keys + [entry + key for id in entries if id not in binding for entry, key in zip(entries[id], keys) if entry]


def lanes_of(elements: list[bytes], library: str | None) -> list[int]:
    """Adds up the elements' lanes, with lanes.c if that has been compiled into a library."""
    if library:
        lengths, sums = array.array("Q", map(len, elements)), (ctypes.c_uint64 * 256)()
        ctypes.CDLL(library).add_up_lanes(b"".join(elements), lengths.tobytes(), ctypes.c_size_t(len(elements)), sums)
        return list(sums)
    lanes = [0] * 256
    for element in elements:
        lanes = add_lanes(lanes, struct.unpack("<256Q", blake3(element, 2048)))
    return lanes


def add_lanes(lanes: Iterable[int], more: Iterable[int], times: int = 1) -> list[int]:
    return [(lane + times * part) % 2**64 for lane, part in zip(lanes, more)]


def compile_lanes(folder: str) -> str | None:
    """Gives the path of the library, or None if there is no way to make one that agrees with this script's own BLAKE3."""
    source, library = os.path.join(os.path.dirname(os.path.realpath(__file__)), "lanes.c"), os.path.join(folder, "lanes.so")
    samples = [os.urandom(length) for length in (0, 1, 64, 65, 1024, 1025, 5000)]
    for tuning in (["-march=native"], []):
        try:
            subprocess.run(["cc", "-O3", *tuning, "-shared", "-fPIC", "-o", library, source], check=True, capture_output=True)
            if lanes_of(samples, library) == lanes_of(samples, None):
                return library
        except (OSError, subprocess.CalledProcessError):
            continue
    print(f"cc could not make a working library of {source}, so a large shard will take hours.", file=sys.stderr)
    return None


def table_digest(lanes: list[int], rows: int) -> str:
    return blake3(struct.pack("<256Q", *lanes) + struct.pack(">q", rows)).hex()


def with_length(name):
    return struct.pack(">I", len(name)) + name


def entry(table: dict, rows: int, digest: str) -> str:
    """What stands for a table in its schema's digest."""
    columns, binding = table["columns"] or [], table.get("binding", [])
    version = b"2\0" if binding or any("birth" in column for column in columns) else b"1\0"
    heading = b"tidemark heading " + version + struct.pack(">I", len(columns))
    for column in sorted(columns, key=lambda column: column["id"]):
        heading += struct.pack(">I", column["id"]) + with_length(column["name"].encode())
        if version == b"2\0":
            heading += bytes([(column["id"] in binding) + 2 * ("birth" in column)])
        if "birth" in column:
            heading += with_length(bytes.fromhex(column["birth"]))
    heading += b"".join(map(with_length, sorted(parent.encode() for parent in table.get("parents", []))))
    return blake3(b"tidemark table " + version + blake3(heading) + struct.pack(">q", rows) + bytes.fromhex(digest)).hex()


def roll_up(level, parts):
    data = f"tidemark {level} 1\0".encode()
    for name, digest in sorted((name.encode(), digest) for name, digest in parts):
        data += with_length(name) + bytes.fromhex(digest)
    return blake3(data).hex()


# Reading the bundle.


def one_reading(pairs):
    """Refuses the objects that JSON parsers read differently: those with a key twice, or in another case."""
    keys = [key for key, _ in pairs]
    if len(set(keys)) != len(keys) or not all(re.fullmatch("[a-z_]+", key) for key in keys):
        sys.exit(f"the statement can be read in more than one way: it has the keys {keys}")
    return dict(pairs)


def signed_statement(path, public_key):
    """Parses only the bytes that the signature covers."""
    with open(path, "rb") as file:
        bundle = re.fullmatch(rb'{"key": "[0-9a-f]{64}", "signature": "([A-Za-z0-9+/=]+)", "statement":\n([^\n]+)\n}\n', file.read())
    if not bundle:
        sys.exit("the bundle has been changed since it was signed: it is not the three lines that were written")
    with tempfile.NamedTemporaryFile(buffering=0) as signature, tempfile.NamedTemporaryFile() as statement:
        signature.write(base64.b64decode(bundle[1]))
        statement.write(bundle[2])
        statement.flush()
        command = ["openssl", "pkeyutl", "-verify", "-pubin", "-inkey", public_key, "-rawin", "-in", statement.name, "-sigfile", signature.name]
        if subprocess.run(command, stdout=subprocess.DEVNULL).returncode != 0:
            sys.exit("the bundle has been changed since it was signed, or was signed with another key")
    return json.loads(bundle[2].decode(), object_pairs_hook=one_reading)


def marker_hash(m):
    seconds, fraction, zone = re.fullmatch(r"(.{19})(?:\.(\d{1,6}))?(Z|[+-]\d\d:\d\d)", m["time"]).groups("")
    at = int(datetime.datetime.fromisoformat(seconds + zone.replace("Z", "+00:00")).timestamp()) * 10**6 + int(fraction.ljust(6, "0"))
    fields = struct.pack(">6q", m["number"], m["epoch"], int(m["u"]), int(m["d"]), at, m["nodes"]) + bytes.fromhex(m["checksum"] + m["previous"])
    back_to = struct.pack(">q", m.get("back_to", 0))
    if "commits" not in m:
        return blake3(b"tidemark marker 1\0" + fields + (back_to if m.get("back_to") else b"")).hex()
    return blake3(b"tidemark marker 2\0" + fields + back_to + struct.pack(">q", int(m.get("lost_until", 0))) + bytes.fromhex(m["commits"])).hex()


def follow_chain(statement):
    """Gives the last marker, whose hash fixes every field of those before it."""
    last = statement["marker"]
    for marker in statement["chain"] or []:
        if marker["previous"] != marker_hash(last):
            sys.exit(f"sync point {marker['number']} of the bundle does not follow {last['number']}")
        last = marker
    return last


def check_instant(statement: dict) -> None:
    """Ties what a bundle says of the nodes on either side of its instant to the two markers. See docs/reference/commits.md."""
    instant, before, after = statement["instant"], statement["marker"], (statement["chain"] or [{}])[0]
    at, nodes, zero = int(instant["at"]), instant["nodes"], bytes(32).hex()
    staying, joined = [node for node in nodes if not node.get("left")], instant.get("joined", [])

    def part(end: dict, field: str) -> str:
        if field == "link" and "ids" in end:
            return hashlib.sha256(b"tidemark chain part 1\0" + bytes.fromhex(end["link"]) + bytes.fromhex(end["ids"])).hexdigest()
        return end[field]

    def rolled_up(level: str, side: str, field: str) -> str:
        covered = nodes if side == "before" else staying + joined
        return roll_up(level, [(node["name"], part(node[side], field)) for node in covered])

    if "commits" not in after or not int(before["u"]) < at < int(after["u"]):
        sys.exit("the bundle's instant does not lie between two sync points that have a chain of commits")
    if not staying or any("ids" not in new["after"] or new["name"] in (node["name"] for node in nodes) for new in joined):
        sys.exit("nothing shows that the bundle's nodes have joined or left after its instant")
    digests = {node["name"]: node_digest(node, {}) for node in statement["nodes"]}
    if any(node.get("left") and digests.get(node["name"]) != node["before"]["digest"] for node in nodes):
        sys.exit("a node that has left has other rows than at its last sync point")
    starts_again = all(node["before"]["link"] == zero for node in nodes)
    if (sorted(node["name"] for node in nodes) != sorted(node["name"] for node in statement["nodes"])
            or rolled_up("fleet", "before", "digest") != before["checksum"] or rolled_up("fleet", "after", "digest") != after["checksum"]
            or rolled_up("chain", "after", "link") != after["commits"]
            or not starts_again and rolled_up("chain", "before", "link") != before.get("commits")):
        sys.exit("the bundle's nodes do not add up to the sync points on either side of its instant")
    lost_until = int(after.get("lost_until", 0))
    if at <= abs(lost_until) and (lost_until < 0 or all(node["link"] == zero for node in nodes)):
        sys.exit("a failover has given up the time of the bundle's instant")


def moment_of(statement: dict) -> str:
    point = f"sync point {statement['marker']['number']}"
    if "instant" not in statement:
        return point
    at = datetime.datetime(1970, 1, 1) + datetime.timedelta(microseconds=int(statement["instant"]["at"]))
    return f"{point} and the commits through {at.isoformat(timespec='microseconds')}Z"


# Reading rows.

SETTINGS = """SET client_encoding = UTF8; SET TimeZone = UTC; SET DateStyle = 'ISO, MDY'; SET IntervalStyle = postgres;
    SET extra_float_digits = 3; SET bytea_output = hex; SET lc_monetary = 'C'; SET search_path = pg_catalog;
    SET quote_all_identifiers = off; SET row_security = off"""
FLOATS = ("float4in", "float8in")
SHAPES = ("point_in", "lseg_in", "box_in", "line_in", "circle_in", "path_in", "poly_in", "cube_in")
SPELT_OUT_ARRAYS = (1007, 1021, 1022)  # the OIDs of int4[], float4[] and float8[]
PIECE_BYTES = 1 << 20
BACKSLASH = ord("\\")
ESCAPE = re.compile(rb"\\(.)")
ESCAPES = {b"b": b"\b", b"f": b"\f", b"n": b"\n", b"r": b"\r", b"t": b"\t", b"v": b"\v", b"\\": b"\\"}


def quote(name):
    return '"' + name.replace('"', '""') + '"'


def copy_pieces(conninfo: str, query: str) -> Iterator[bytes]:
    """Yields what COPY prints, in pieces of whole lines."""
    command = ["psql", "-X", "-q", "-v", "ON_ERROR_STOP=1", "-d", conninfo, "-c", SETTINGS, "-c", f"COPY ({query}) TO STDOUT"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as psql:
        while piece := psql.stdout.read(PIECE_BYTES) + psql.stdout.readline():
            if piece.endswith(b"\n"):  # or else psql has been killed
                yield piece
    if psql.returncode != 0:
        sys.exit(f"could not run: {query}")


def unescaped(field: bytes) -> bytes | None:
    return None if field == b"\\N" else ESCAPE.sub(lambda found: ESCAPES[found[1]], field)


def copy_out(conninfo: str, query: str) -> Iterator[list[bytes | None]]:
    for piece in copy_pieces(conninfo, query):
        for line in piece[:-1].split(b"\n"):
            yield list(map(unescaped, line.split(b"\t")))


def value_of(column):
    """The text of a column. Of xml, or a domain over it, that is the stored text, whose declaration the output function would drop.

    A space comes first. Where the text can hide a part, the value's binary form comes before that space, in hexadecimal.
    """
    c = quote(column["name"])
    kind, text = f"pg_typeof(coalesce({c}, NULL))", f"format('%s', {c})"
    hides = f"{kind} = ANY ('{{float4,float8,float4[],float8[]}}'::regtype[]) AND {text} LIKE '%NaN%' OR {kind} = 'int4[]'::regtype AND {text} = '{{}}'"
    binary = f"CASE WHEN {hides} THEN encode(record_send(ROW(coalesce({c}, NULL))), 'hex') ELSE '' END"
    return f"CASE WHEN {kind} = 'xml'::regtype THEN ' ' || {c}::text WHEN num_nulls({c}) = 0 THEN {binary} || ' ' || {text} END"


def nan_text(number):
    """The text of a float4 or a float8 with its sign and its fraction, or None unless it is a NaN."""
    bits, width = int.from_bytes(number, "big"), 23 if len(number) == 4 else 52
    if not math.isnan(struct.unpack(">f" if len(number) == 4 else ">d", number)[0]):
        return None
    fraction = bits & (1 << width) - 1
    return b"-" * (number[0] >> 7) + b"NaN" + (b"" if fraction == 1 << width - 1 else b"(%#x)" % fraction)


def with_hidden_parts(field):
    """Turns what value_of gave into the value of an image."""
    binary, _, text = field.partition(b" ")
    value = bytes.fromhex(binary.decode())[12:]  # past the record's count of fields, and the field's type and length
    if not value:
        return text
    if b"NaN" not in text:
        return b"[1:0]={}" if value[:4] + value[12:] == struct.pack(">iii", 1, 0, 1) else text
    numbers = [value]
    if text.endswith(b"}"):
        numbers, at = [], 12 + 8 * int.from_bytes(value[:4], "big")
        while at < len(value):
            length = max(int.from_bytes(value[at:at + 4], "big", signed=True), 0)
            numbers.append(value[at + 4:at + 4 + length])
            at += 4 + length
    nans = filter(None, map(nan_text, filter(None, numbers)))
    return re.sub(b"NaN", lambda _: next(nans), text)


@functools.lru_cache(maxsize=None)
def describe_type(conninfo, oid):
    """Gives a type's kind, the name of its input function, and the type that it is made of or the relation that has its fields."""
    (kind, reader, inner), = copy_out(conninfo, f"""
        SELECT typtype, proname, CASE typtype WHEN 'd' THEN typbasetype WHEN 'c' THEN typrelid
            WHEN 'r' THEN (SELECT rngsubtype FROM pg_range WHERE rngtypid = t.oid)
            WHEN 'm' THEN (SELECT rngtypid FROM pg_range WHERE rngmultitypid = t.oid) ELSE typelem END
        FROM pg_type t JOIN pg_proc p ON p.oid = typinput WHERE t.oid = {oid}""")
    return kind.decode(), reader.decode(), int(inner)


@functools.lru_cache(maxsize=None)
def fields_of(conninfo, relation):
    """Gives the type of each field by its name, in their order. The relation is an expression for its OID."""
    rows = copy_out(conninfo, f"SELECT attname, atttypid FROM pg_attribute WHERE attrelid = {relation} AND attnum > 0 AND NOT attisdropped ORDER BY attnum")
    return {name.decode(): int(oid) for name, oid in rows}


def parts_of(conninfo, oid, value, depth=0):
    """An expression for what a value may hide, or None if its type can hide nothing.

    It gives a list, parted by commas, with the bounds of each empty array and the binary form of each number or shape that has a NaN.
    """
    kind, reader, inner = describe_type(conninfo, oid)
    if kind == "d":
        return parts_of(conninfo, inner, value, depth)
    if reader in FLOATS + SHAPES:
        return f"CASE WHEN format('%s', {value}) LIKE '%NaN%' THEN encode(record_send(ROW({value})), 'hex') END"
    if reader == "array_in" or kind == "m":
        each = parts_of(conninfo, inner, f"each{depth}.e", depth + 1)
        within = each and f"(SELECT string_agg({each}, ',') FROM (SELECT unnest({value}) AS e) each{depth})"
        if kind == "m":
            return within
        return f"CASE WHEN cardinality({value}) = 0 THEN '=' || coalesce(array_dims({value}), '') ELSE {within or 'NULL'} END"
    members = []
    if kind == "r":
        members = [(inner, f"lower({value})"), (inner, f"upper({value})")]
    elif kind == "c":
        members = [(field, f"({value}).{quote(name)}") for name, field in fields_of(conninfo, inner).items()]
    parts = list(filter(None, (parts_of(conninfo, *member, depth) for member in members)))
    return f"array_to_string(ARRAY[{', '.join(parts)}], ',')" if parts else None


def listed_parts_of(conninfo, oid, value):
    """Like parts_of for a whole column, but NULL if value_of shows all that it may hide."""
    kind, reader, inner = describe_type(conninfo, oid)
    if kind == "d":
        return listed_parts_of(conninfo, inner, value)
    return "NULL" if reader in FLOATS or oid in SPELT_OUT_ARRAYS else parts_of(conninfo, oid, value) or "NULL"


def is_plain(conninfo: str, oid: int) -> bool:
    """Says whether COPY prints a type's values just as an image has them."""
    kind, reader, inner = describe_type(conninfo, oid)
    return is_plain(conninfo, inner) if kind == "d" else reader != "xml_in" and parts_of(conninfo, oid, "value") is None


def with_listed_parts(text, found):
    """Puts before a text the list of its NaNs and empty arrays, if it needs one. parts_of has found them."""
    parts = []
    for part in filter(None, (found or b"").split(b",")):
        if part.startswith(b"="):
            parts.append(b"[1:0]={}" if part == b"=[1:0]" else b"{}")
            continue
        value = bytes.fromhex(part.decode())[12:]
        # A shape ends with its coordinates, and less than eight bytes come before them.
        numbers = [value] if len(value) == 4 else [value[at:at + 8] for at in range(len(value) % 8, len(value), 8)]
        parts += filter(None, map(nan_text, numbers))
    return b"!" + b",".join(parts) + b"!" + text if set(parts) - {b"NaN", b"{}"} else text


def image_value(field):
    """Takes what listed_parts_of and value_of gave, with a space between them."""
    if field is None:
        return None
    found, _, value = field.partition(b" ")
    return with_listed_parts(with_hidden_parts(value), found)


def spellings(schema, name):
    """The ways in which a bundle may write a parent's name."""
    return {s + "." + n for s in (schema, quote(schema)) for n in (name, quote(name))}


class Piece(NamedTuple):
    """Some rows as COPY has printed them. Those columns that are not plain need image_value."""
    text: bytes
    plain: list[bool]
    sign: int


def own_rows(args: argparse.Namespace, d: int, node: dict, schema: str, name: str, columns: list[dict], sign: int = 1) -> Iterator[Piece]:
    """Yields the rows that a table itself holds. tidemark.at includes those of the tables that inherit from it, so those are taken away again."""
    table = quote(schema) + "." + quote(name)
    source = f"ONLY {table}" if args.restored else f"tidemark.at(NULL::{table}, {d})"
    types = fields_of(args.conninfo, f"convert_from(decode('{table.encode().hex()}', 'hex'), 'UTF8')::regclass")
    plain, fields = [], []
    for column in columns:
        oid, value = types[column["name"]], "t." + quote(column["name"])
        plain.append(is_plain(args.conninfo, oid))
        # The parts share a field with the text, because a query can give hardly more fields than a table can have.
        fields.append(value if plain[-1] else f"coalesce({listed_parts_of(args.conninfo, oid, value)}, '') || ' ' || {value_of(column)}")
    for text in copy_pieces(args.conninfo, f"SELECT {', '.join(fields)} FROM {source} t"):
        yield Piece(text, plain, sign)
    for shard in [] if args.restored else node["shards"]:
        for heir in shard["tables"]:
            if spellings(schema, name).intersection(heir.get("parents", [])):
                yield from own_rows(args, d, node, shard["name"], heir["name"], columns, -sign)


# Hashing rows, on several cores.


class Sum(NamedTuple):
    """What a piece adds to its table. keys has a line for each row: its key in hexadecimal, a space, and its sign."""
    lanes: list[int]
    rows: int
    keys: bytes


def entries_by_column(piece: Piece, columns: list[dict]) -> dict[int, list[bytes]]:
    """Works on a column at a time, so that Python's own loops do most of it."""
    fields, entries = piece.text[:-1].replace(b"\n", b"\t").split(b"\t"), {}
    for i, column in enumerate(columns):
        values = [unescaped(field) if BACKSLASH in field else field for field in fields[i::len(columns)]]
        entries[column["id"]] = entries_of(column, values if piece.plain[i] else list(map(image_value, values)))
    return entries


def hash_piece(piece: Piece, columns: list[dict], binding: list[int], library: str | None) -> Sum:
    rows, entries = piece.text.count(b"\n"), entries_by_column(piece, columns)
    elements, line_end = elements_of(entries, binding, rows), " +\n" if piece.sign > 0 else " -\n"
    keys = line_end.join(map(bytes.hex, elements[:rows])) + line_end if binding else ""
    return Sum([piece.sign * lane for lane in lanes_of(elements, library)], piece.sign * rows, keys.encode())


def are_distinct(sorted_keys: Iterable[bytes]) -> bool:
    """Says whether each key in the lines of some Sums counts once, or not at all."""
    last, count = None, 0
    for line in sorted_keys:
        if line[:-2] != last:
            if count not in (0, 1):
                return False
            last, count = line[:-2], 0
        count += 1 if line.endswith(b"+\n") else -1
    return count in (0, 1)


class Progress:
    """Says now and then how fast the rows go, and how long the rest will take."""

    def __init__(self, rows: int) -> None:
        self.expected, self.rows, self.bytes = rows, 0, 0
        self.started = self.said = time.monotonic()

    def add(self, piece: Piece) -> None:
        self.rows += piece.sign * piece.text.count(b"\n")
        self.bytes += len(piece.text)
        if time.monotonic() > self.said + 10 and 0 < self.rows < self.expected:
            self.said = time.monotonic()
            left = (self.said - self.started) * (self.expected / self.rows - 1)
            print(f"{self}, about {datetime.timedelta(seconds=round(left))} left", file=sys.stderr)

    def __str__(self) -> str:
        seconds = time.monotonic() - self.started
        return f"Read {self.rows:,} rows and {self.bytes / 1e6:,.1f} MB in {seconds:.1f} s, at {self.bytes / 1e6 / seconds:.1f} MB/s"


class Hasher(NamedTuple):
    """Holds two pieces for each job at most. The keys are sorted in files, so memory does not grow with a table."""
    pool: concurrent.futures.Executor
    jobs: int
    library: str | None
    progress: Progress

    def sums(self, pieces: Iterable[Piece], columns: list[dict], binding: list[int]) -> Iterator[Sum]:
        waiting = collections.deque()
        for piece in pieces:
            waiting.append(self.pool.submit(hash_piece, piece, columns, binding, self.library))
            self.progress.add(piece)
            if len(waiting) >= 2 * self.jobs:
                yield waiting.popleft().result()
        yield from (work.result() for work in waiting)

    def hash_table(self, pieces: Iterable[Piece], columns: list[dict], binding: list[int]) -> tuple[list[int], int, bool]:
        """Gives the lanes, the number of rows, and whether their keys are distinct."""
        lanes, rows = [0] * 256, 0
        with subprocess.Popen(["sort", "-S", "64M"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, env={**os.environ, "LC_ALL": "C"}) as sort:
            for part in self.sums(pieces, columns, binding):
                lanes, rows = add_lanes(lanes, part.lanes), rows + part.rows
                sort.stdin.write(part.keys)
            sort.stdin.close()
            distinct = are_distinct(sort.stdout)
        if distinct and sort.returncode != 0:
            sys.exit("could not sort a table's keys: they need room in $TMPDIR")
        return lanes, rows, distinct


# Comparing the server with the bundle.


def same_layout(conninfo, shard):
    """Compares the names of the shard's tables and columns. Those that the bundle lacks would not be hashed at all."""
    rows = copy_out(conninfo, f"""
        SELECT c.relname, c.relkind, a.attname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
        LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
        WHERE convert_to(n.nspname, 'UTF8') = decode('{shard["name"].encode().hex()}', 'hex') AND c.relkind IN ('r', 'p') AND c.relpersistence = 'p'""")
    listed = {table["name"]: sorted(column["name"] for column in table["columns"] or []) for table in shard["tables"]}
    found = {}
    for table, kind, column in rows:
        if kind == b"r" or table.decode() in listed:  # a partitioned table holds no rows of its own
            found.setdefault(table.decode(), []).extend([column.decode()] if column else [])
    differing = [name for name in sorted({*listed, *found}) if name not in found or sorted(found[name]) != listed.get(name)]
    for name in differing:
        print(f"DIFFERS {name}: the bundle has the columns {listed.get(name)}, and the server {found.get(name)}")
    return not differing and len(listed) == len(shard["tables"])


def families(conninfo):
    """Gives the ancestors of every table that has any. A query of an ancestor shows that table's rows too."""
    ancestors = {}
    for row in copy_out(conninfo, """
        WITH RECURSIVE line (heir, ancestor) AS (
            SELECT inhrelid, inhparent FROM pg_inherits UNION SELECT heir, inhparent FROM line JOIN pg_inherits ON inhrelid = ancestor)
        SELECT hn.nspname, h.relname, an.nspname, a.relname FROM line
        JOIN pg_class h ON h.oid = heir JOIN pg_namespace hn ON hn.oid = h.relnamespace
        JOIN pg_class a ON a.oid = ancestor JOIN pg_namespace an ON an.oid = a.relnamespace
        WHERE h.relkind IN ('r', 'f') AND h.relpersistence <> 't'"""):
        schema, name, *ancestor = (field.decode() for field in row)
        ancestors.setdefault((schema, name), set()).add(tuple(ancestor))
    return ancestors


def in_schema(parent, schema):
    return parent.startswith((schema + ".", quote(schema) + "."))


def same_families(conninfo, node, shard):
    """Makes sure that the shard's tables show the rows of just those heirs that the bundle gives them, in whatever schema."""
    ancestors, ours, same = families(conninfo), shard["name"], True
    listed = {(s["name"], table["name"]): table.get("parents", []) for s in node["shards"] for table in s["tables"]}
    for heir in sorted({*listed, *ancestors}):
        found = {name for schema, name in ancestors.get(heir, ()) if schema == ours}
        if heir in listed:
            parents = {parent for parent in listed[heir] if in_schema(parent, ours)}
            if len(parents) != len(found) or not all(spellings(ours, name) & parents for name in found):
                print(f"DIFFERS {'.'.join(heir)}: in the bundle its rows show in {sorted(parents)}, and on the server in {sorted(found)}")
                same = False
        elif found and list(copy_out(conninfo, f"SELECT 1 FROM ONLY {quote(heir[0])}.{quote(heir[1])} LIMIT 1")):
            print(f"DIFFERS {'.'.join(heir)}: the bundle lacks it, and its rows show in {sorted(found)}")
            same = False
    return same


def is_that_restore(conninfo, marker):
    """A target of "tidemark restore" records the marker that the archive had. If it can be read, it must be the bundle's."""
    readable = """SELECT 1 FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE (nspname, relname) = ('tidemark', 'restore') AND has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT')"""
    if not list(copy_out(conninfo, readable)):
        return True
    return all(found.decode() == marker_hash(marker) for found, in copy_out(conninfo, "SELECT encode(marker, 'hex') FROM tidemark.restore"))


class Hashed(NamedTuple):
    """A table of the bundle, and what the server's rows add up to."""
    table: dict
    lanes: list[int]
    rows: int
    same: bool


def hash_tables(args: argparse.Namespace, library: str | None, d: int, node: dict, shard: dict) -> dict[tuple[str, str], Hashed]:
    """Reads the shard's tables, and those of other schemas whose rows show in one of them."""
    wanted = [(schema["name"], table) for schema in node["shards"] for table in schema["tables"]
              if schema is shard or any(in_schema(parent, shard["name"]) for parent in table.get("parents", []))]
    hashed = {}
    # A worker that was forked would keep the pipe to sort open.
    with concurrent.futures.ProcessPoolExecutor(args.jobs, multiprocessing.get_context("spawn")) as pool:
        hasher = Hasher(pool, args.jobs, library, Progress(sum(table["rows"] for _, table in wanted)))
        for schema, table in wanted:
            name, columns = table["name"], sorted(table["columns"], key=lambda column: column["id"])
            lanes, rows, distinct = hasher.hash_table(own_rows(args, d, node, schema, name, columns), columns, table.get("binding", []))
            digest = table_digest(lanes, rows)
            if not distinct:
                print(f"DIFFERS {name}: two rows have one key, so the digest does not say which values belong together")
            same = distinct and (digest, rows) == (table["digest"], table["rows"])
            print(f"{'ok     ' if same else 'DIFFERS'} {digest} {rows:12} {'' if schema == args.shard else schema + '.'}{name}")
            hashed[schema, name] = Hashed(table, lanes, rows, same)
    print(hasher.progress)
    return hashed


def schema_digest(schema: dict, hashed: dict[tuple[str, str], Hashed]) -> str:
    """Takes the bundle's word for the tables that have not been read."""
    entries = []
    for table in schema["tables"]:
        found = hashed.get((schema["name"], table["name"]))
        rows, digest = (found.rows, table_digest(found.lanes, found.rows)) if found else (table["rows"], table["digest"])
        if rows:
            entries.append((table["name"], entry(table, rows, digest)))
    return roll_up("schema", entries)


def node_digest(node: dict, hashed: dict[tuple[str, str], Hashed]) -> str:
    empty = roll_up("schema", [])
    return roll_up("node", [(schema["name"], digest) for schema in node["shards"] or [] if (digest := schema_digest(schema, hashed)) != empty])


class Checked(NamedTuple):
    ok: bool
    statement: dict
    node: dict
    tables: dict[tuple[str, str], Hashed]


def find_shard(args: argparse.Namespace, statement: dict) -> tuple[dict, dict]:
    for node in statement["nodes"]:
        names = [(s["name"],) for s in node["shards"]] + [(s["name"], table["name"]) for s in node["shards"] for table in s["tables"]]
        if len(set(names)) != len(names):
            sys.exit(f"the bundle lists a shard or a table of {node['name']} twice")
    found = [(n, s) for n in statement["nodes"] for s in n["shards"] if s["name"] == args.shard and args.node in (None, n["name"])]
    if len(found) != 1:
        sys.exit(f"{len(found)} nodes of the bundle have {args.shard}, not 1")
    return found[0]


def verify(args: argparse.Namespace, library: str | None) -> Checked:
    statement = signed_statement(args.bundle, args.public_key)
    if statement["format"] not in (["tidemark proof 3", "tidemark proof 4"] if "instant" in statement else ["tidemark proof 1", "tidemark proof 2"]):
        sys.exit(f"this script does not know the format {statement['format']!r}")
    marker = statement["marker"]
    follow_chain(statement)
    if "instant" in statement:
        check_instant(statement)
        if not args.restored:
            sys.exit("the bundle is of an instant, which the standby cannot show: restore it, and use --restored")
    node, shard = find_shard(args, statement)

    listed = f"SELECT 1 FROM tidemark.sync_points WHERE (number, u, d) = ({int(marker['number'])}, {int(marker['u'])}, {int(marker['d'])})"
    if not args.restored and not list(copy_out(args.conninfo, listed)):
        sys.exit(f"the server has no sync point {marker['number']} with the bundle's U and D")
    if args.restored and "instant" not in statement and not is_that_restore(args.conninfo, marker):
        sys.exit(f"the server was restored to another sync point than the bundle's {marker['number']}")
    if not same_layout(args.conninfo, shard) or not same_families(args.conninfo, node, shard):
        print("If the tables have been altered since, restore them and use --restored.")
        return Checked(False, statement, node, {})

    hashed = hash_tables(args, library, int(marker["d"]), node, shard)
    # Every schema of every node is added up from its tables. So the bundle cannot deny that one of them is an heir, or that another node has the shard.
    checksum = roll_up("fleet", [(n["name"], node_digest(n, hashed if n is node else {})) for n in statement["nodes"]])
    print(f"{shard['name']} has the digest {schema_digest(shard, hashed)}, which gives the checksum {checksum}.")
    ok = all(table.same for table in hashed.values()) and checksum == statement.get("instant", marker)["checksum"]
    return Checked(ok, statement, node, hashed)


def conclude(statement: dict, ok: bool) -> int:
    print(f"That is {'' if ok else 'NOT '}{moment_of(statement)}.")
    if ok:
        last = (statement["chain"] or [statement["marker"]])[-1]
        print(f"The sync point's U is {statement['marker']['u']}. That and its number rest on the signer's word, unless you know")
        print(f"from elsewhere that sync point {last['number']} has the hash {marker_hash(last)}.")
        print("The types of columns, and the tables that have no rows, rest on the signer's word and on the server's.")
    return 0 if ok else 1


def arguments(description: str) -> argparse.ArgumentParser:
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("bundle", help='a file from "tidemark proof"')
    parser.add_argument("shard")
    parser.add_argument("conninfo", help="of the server that has the shard: the standby's, or a restored one")
    parser.add_argument("--public-key", required=True, help="the signer's, in PEM form")
    parser.add_argument("--node", help="needed if several nodes have a schema of that name")
    parser.add_argument("--restored", action="store_true", help="read the tables as they are: the server holds just this sync point")
    parser.add_argument("--jobs", type=int, choices=range(1, 65), metavar="N", default=min(cores, 8), help="how many processes hash rows")
    return parser


def main() -> int:
    args = arguments(__doc__).parse_args()
    with tempfile.TemporaryDirectory() as folder:
        checked = verify(args, compile_lanes(folder))
    code = conclude(checked.statement, checked.ok)
    if checked.ok and "instant" in checked.statement:
        print("No marker has the checksum of an instant, so that too rests on the signer's word. verify_instant.py checks it.")
    return code


if __name__ == "__main__":
    sys.exit(main())
