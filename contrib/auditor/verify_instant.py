#!/usr/bin/env python3
"""Checks that a restored shard has exactly the commits up to a proof's instant.

It first does all that verify_shard.py does. It then reads the node's commits between the two sync points from the archive, and shows that they
lead from the rows of the one, through the restored rows, to those of the other.

It follows docs/reference/commits.md and archive.md, and shares no code with Tidemark. It also needs the programs zstd and age.
"""
from __future__ import annotations

import argparse
import base64
import collections
import concurrent.futures
import contextlib
import glob
import hashlib
import hmac
import io
import json
import os
import re
import ssl
import struct
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from typing import BinaryIO, NamedTuple

import verify_shard as shard

# Reading bytes.


def exactly(stream: BinaryIO, length: int) -> bytes:
    data = stream.read(length)
    if len(data) < length:
        raise ValueError("it ends too soon")
    return data


def read_uvarint(stream: BinaryIO) -> int:
    byte, = exactly(stream, 1)
    return byte if byte < 128 else byte & 127 | read_uvarint(stream) << 7


class Message:
    """A message of Protocol Buffers. Its fields go by their numbers in archive.proto."""

    def __init__(self, data: bytes) -> None:
        self.fields, stream = collections.defaultdict(list), io.BytesIO(data)
        while stream.tell() < len(data):
            number, form = divmod(read_uvarint(stream), 8)
            if form == 0:
                self.fields[number].append(read_uvarint(stream))
            elif form == 1:
                self.fields[number].extend(struct.unpack("<q", exactly(stream, 8)))
            else:
                self.fields[number].append(exactly(stream, read_uvarint(stream)))

    def integer(self, number: int) -> int:
        return (self.fields[number] or [0])[-1]

    def data(self, number: int) -> bytes:
        return (self.fields[number] or [b""])[-1]

    def each(self, number: int) -> list[Message]:
        return list(map(Message, self.fields[number]))


BOOKS_BATCHES, BATCH_U, BATCH_FULL, BATCH_SUMMARY = 1, 1, 3, 4
SUMMARY_TABLES, SUMMARY_DEFINITIONS, SUMMARY_DROPPED, TABLE_ID, TABLE_ROWS, TABLE_DIGEST = 1, 3, 4, 1, 2, 3
BLOCK_CHANGES, CHANGE_U, CHANGE_TABLE, CHANGE_DELTA, PAGES = 1, 1, 2, 3, -1

# Reading the archive.

HEADER, SIGNATURE, ENCRYPTED = b"tidemark archive 1\n", b"\x50\x2a\x4d\x18", b"tmke\x01"
ED25519_IN_PKCS8 = bytes.fromhex("302e020100300506032b657004220420")


def through(command: list[str], data: bytes) -> bytes:
    try:
        return subprocess.run(command, input=data, capture_output=True, check=True).stdout
    except FileNotFoundError:
        sys.exit(f"install the program {command[0]}")
    except subprocess.CalledProcessError as failure:
        raise ValueError(f"a block is damaged, and {command[0]} ends with {failure.returncode}") from None


def derive(secret: bytes, use: str) -> bytes:
    """HKDF-SHA-256 with no salt."""
    return hmac.digest(hmac.digest(bytes(32), secret, "sha256"), f"tidemark {use}\1".encode(), "sha256")


def secret_of(key_file: str, label: str, id: bytes) -> bytes:
    with open(key_file) as file:
        blocks = re.findall(r"-----BEGIN TIDEMARK SEALING KEY-----\nFor: (.*)\n([^-]*)", file.read())
    held = {name: key[9:] for name, text in blocks if (key := base64.b64decode(text))[:9] == b"\1" + id}
    secret, parts = held.get("master"), label.split("/")
    for depth, part in enumerate(parts, 1):
        secret = derive(secret, "for " + part) if secret else held.get("/".join(parts[:depth]))
    return secret or sys.exit(f"{key_file} lacks key {id.hex()} for {label}: ask for an auditor's file of today")


def unpacked(block: bytes, node: str, key_file: str | None) -> Message:
    """Neither the block's hash nor its signature is checked here. What is taken from it must agree with the markers."""
    if block.startswith(SIGNATURE):
        block = block[8 + int.from_bytes(block[4:8], "little"):]
    if block.startswith(ENCRYPTED):
        label = {b"b": f"archive/books/{node}", b"r": f"archive/rows/{node}"}[block[5:6]]
        secret = secret_of(key_file or sys.exit("the archive is encrypted: give your NAME.pem with --key"), label, block[6:14])
        with tempfile.NamedTemporaryFile(buffering=0) as identity:
            key = base64.b64encode(ED25519_IN_PKCS8 + derive(secret, "seed of age"))
            identity.write(b"-----BEGIN PRIVATE KEY-----\n" + key + b"\n-----END PRIVATE KEY-----\n")
            block = through(["age", "--decrypt", "--identity", identity.name], block[14:])
    return Message(through(["zstd", "-dcq"], block))


def open_object(root: str, start: int, end: int) -> BinaryIO:
    """Agents may be merging. That moves segments only to the later of these folders, and an open file can still be read."""
    for folder in "segments", "merged/segments-1", "merged/segments-2":
        for path in glob.glob(os.path.join(glob.escape(root), folder, "*")):
            name = re.fullmatch(r"\d{20}-\d{20}-(\d+)-(\d+)", os.path.basename(path))
            if name and int(name[2]) <= start and end <= int(name[1]):
                with contextlib.suppress(FileNotFoundError):
                    return open(path, "rb")
    raise ValueError(f"{os.path.dirname(root)} has no segment of {os.path.basename(root)} that leads from U = {start} to {end}")


def segments_in(file: BinaryIO) -> list[list[tuple[int, int]]]:
    """Gives the offset and the length of each block, for each of the objects that lie one after another in a file."""
    objects = []
    while file.read(len(HEADER)) == HEADER:
        objects.append([])
        while length := int.from_bytes(exactly(file, 4), "big"):
            objects[-1].append((file.tell(), length))
            file.seek(length + 32, os.SEEK_CUR)
        exactly(file, 32)
    return [blocks for blocks in objects if len(blocks) >= 2]  # a merged object ends with its contents, in one block


class Segment:
    """The one that has a node's batches from one U to the next."""

    def __init__(self, folder: str, node: str, key_file: str | None, start: int, end: int) -> None:
        self.node, self.key_file, self.start, self.end = node, key_file, start, end
        self.file = open_object(os.path.join(folder, "nodes", node), start, end)
        candidates = segments_in(self.file)
        while len(candidates) > 1:
            half = len(candidates) // 2
            reaches = self.read(candidates[half - 1][1]).each(BOOKS_BATCHES)[-1].integer(BATCH_U) >= end
            candidates = candidates[:half] if reaches else candidates[half:]
        self.index, self.books, *self.changes = candidates[0]
        self.batches = self.read(self.books).each(BOOKS_BATCHES)

    def bytes_at(self, offset: int, length: int) -> bytes:
        self.file.seek(offset)
        return exactly(self.file, length)

    def read(self, block: tuple[int, int]) -> Message:
        return unpacked(self.bytes_at(*block), self.node, self.key_file)

    def pages(self) -> Iterator[bytes]:
        for block in self.changes:
            for change in self.read(block).each(BLOCK_CHANGES):
                if change.integer(CHANGE_TABLE) == PAGES and self.start < change.integer(CHANGE_U) <= self.end:
                    yield change.data(CHANGE_DELTA)


def signed_parts(block: bytes) -> tuple[bytes, bytes, bytes]:
    """Gives a block's signature, its certificate if it is an object's first, and its data."""
    if not block.startswith(SIGNATURE):
        raise ValueError("its segment is not signed")
    end = 8 + int.from_bytes(block[4:8], "little")
    return block[9:9 + block[8]], block[9 + block[8]:end], block[end:]


def check_signature_of_books(segment: Segment, authorities: str) -> None:
    """Commits name a table by its id, and only the books say which name has which id. No marker from before format 4 covers that, so an agent's signature must."""
    certificate = signed_parts(segment.bytes_at(*segment.index))[1]
    signature, _, data = signed_parts(segment.bytes_at(*segment.books))
    previous = segment.bytes_at(segment.books[0] - 36, 32)
    with open(authorities) as file:
        trusted = re.sub(r"(?m)^# retired: (.*)\n", lambda line: ssl.DER_cert_to_PEM_cert(base64.b64decode(line[1])), file.read())
    with tempfile.TemporaryDirectory() as folder:
        for name, content in (("trusted", trusted.encode()), ("agent", ssl.DER_cert_to_PEM_cert(certificate).encode()), ("signature", signature),
                              ("signed", f"tidemark archive block 1\0{previous.hex()}\0{hashlib.sha256(data).hexdigest()}".encode())):
            with open(os.path.join(folder, name), "wb") as file:
                file.write(content)
        said = ""
        for command in ("verify -no_check_time -trusted trusted agent", "x509 -in agent -noout -pubkey -out key",
                        "dgst -sha256 -verify key -signature signature signed", "x509 -in agent -noout -ext subjectAltName"):
            done = subprocess.run(["openssl", *command.split()], cwd=folder, capture_output=True, text=True)
            if done.returncode != 0:
                raise ValueError(f"its books are not signed under the authority in {authorities}")
            said = done.stdout
    if not re.search(rf"://[^/]+/agent/[^/]+/[^/]+/{re.escape(segment.node)}$", said):
        raise ValueError(f"its books are not signed by an agent of {segment.node}")


class Joined(io.RawIOBase):
    """Some pages as one stream."""

    def __init__(self, pages: Iterator[bytes]) -> None:
        self.pages, self.page = filter(None, pages), io.BytesIO()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: bytearray) -> int:
        if length := self.page.readinto(buffer):
            return length
        self.page = io.BytesIO(next(self.pages, b""))
        return self.page.readinto(buffer)


# The commits.


class Record(NamedTuple):
    commit: int  # its place in the log
    timestamp: int
    hashed: bytes
    table: int = 0
    old: bytes | None = None
    new: bytes | None = None
    schema_change: dict | None = None


def records_of(segment: Segment) -> Iterator[Record]:
    stream, commit, timestamp = io.BufferedReader(Joined(segment.pages())), 0, 0
    while kind := stream.read(1):
        if kind == b"B":
            commit, timestamp = commit + 1, int.from_bytes(exactly(stream, 8), "big")
        elif kind == b"H":
            exactly(stream, read_uvarint(stream))
        elif kind == b"R":
            hashed, images = kind + exactly(stream, 8), []
            for _ in "old", "new":
                length = read_uvarint(stream)
                images.append(exactly(stream, length - 1) if length else None)
                hashed += shard.uvarint(length) + (images[-1] or b"")
            yield Record(commit, timestamp, hashed, int.from_bytes(hashed[1:9], "big", signed=True), *images)
        elif kind == b"S":
            text = exactly(stream, read_uvarint(stream))
            yield Record(commit, timestamp, kind + shard.uvarint(len(text)) + text, schema_change=json.loads(text.decode(errors="replace")))
        elif kind == b"Q":
            exactly(stream, 8)
            exactly(stream, read_uvarint(stream))
        else:
            raise ValueError(f"its commits have a record of the type {kind!r}")


def check_chain(segment: Segment, at: int, claimed: dict) -> None:
    """Shows that the archive has the true commits, since they lead from the node's link in the one marker to its link in the other."""
    commits = collections.defaultdict(lambda: hashlib.sha256(b"tidemark commit 1\0"))
    for record in records_of(segment):
        commits[record.commit, record.timestamp].update(record.hashed)
    link = link_at = bytes.fromhex(claimed["before"]["link"])
    count = 0
    for timestamp, commit in sorted((timestamp, commit.digest()) for (_, timestamp), commit in commits.items()):
        if not segment.start < timestamp <= segment.end:
            raise ValueError(f"it has a commit at {timestamp}, which is not between the sync points")
        link = hashlib.sha256(b"tidemark link 1\0" + link + struct.pack(">q", timestamp) + commit).digest()
        if timestamp <= at:
            link_at, count = link, count + 1
    if link.hex() != claimed["after"]["link"]:
        raise ValueError("its commits do not lead to the later marker: one was changed, moved in time, added or left out")
    if (link_at.hex(), count) != (claimed["link"], claimed["commits"]):
        raise ValueError(f"the bundle does not end with the {count} commits that it has up to the instant")
    print(f"ok      {link.hex()} {count:12} of {len(commits)} commits lie at or before the instant")


# The rows.


class Books(NamedTuple):
    """A node at a sync point, by table id: the definitions, and the count and the digest of the rows."""
    definitions: dict[int, dict]
    sums: dict[int, tuple[int, str]]


def books_at(segment: Segment, u: int, digest: str) -> Books:
    books = Books({}, {})
    for batch in (batch for batch in segment.batches if batch.integer(BATCH_U) <= u):
        summary = Message(batch.data(BATCH_SUMMARY))
        if batch.integer(BATCH_FULL):
            books = Books({}, {})
        for id, in struct.iter_unpack("<q", summary.data(SUMMARY_DROPPED)):
            books.definitions.pop(id, None)
        books.definitions.update((int(d["id"]), d) for d in map(json.loads, summary.fields[SUMMARY_DEFINITIONS]))
        for table in summary.each(SUMMARY_TABLES):
            books.sums[table.integer(TABLE_ID)] = table.integer(TABLE_ROWS), table.data(TABLE_DIGEST).hex()
    books = Books(books.definitions, {id: found for id, found in books.sums.items() if found[0]})
    schemas = collections.defaultdict(list)
    for id, (rows, of_rows) in books.sums.items():
        definition = books.definitions[id]
        schemas[definition["schema"]].append((definition["name"], shard.entry(definition, rows, of_rows)))
    if shard.roll_up("node", [(name, shard.roll_up("schema", tables)) for name, tables in schemas.items()]) != digest:
        raise ValueError(f"its tables at {u} do not add up to that sync point")
    return books


def headings_of(definitions: dict[int, dict]) -> dict[int, tuple[str, str, str]]:
    return {id: (d["schema"], d["name"], shard.entry(d, 0, "")) for id, d in definitions.items() if d["kind"] == "table"}


def digest_of_ids(books: Books) -> str:
    tables = (struct.pack(">q", id) + f"{d['schema']}\0{d['name']}\0".encode() for id, d in sorted(books.definitions.items()) if d["kind"] == "table")
    return hashlib.sha256(b"tidemark ids 1\0" + b"".join(tables)).hexdigest()


def check_ids(segment: Segment, before: Books, after: Books, claimed: dict) -> None:
    """A table keeps its id, its name and its key, unless one of the commits says otherwise. And every changed row is of some table."""
    if headings_of(follow_schema(segment, segment.end, before)[0]) != headings_of(after.definitions):
        raise ValueError("its commits do not lead from the tables' ids at the one sync point to those at the other")
    tables = headings_of(before.definitions)
    if len({heading[:2] for heading in tables.values()}) != len(tables) or not before.sums.keys() <= tables.keys():
        raise ValueError("its books do not give each table one id")
    known, changed = set(tables), set()
    for record in records_of(segment):
        if record.schema_change is None:
            changed.add(record.table)
        else:
            known.update(int(d["id"]) for d in record.schema_change.get("defined") or [])
    if changed - known:
        raise ValueError(f"its commits change the table with the id {min(changed - known)}, which its books lack")
    for side, books in ("before", before), ("after", after):
        if claimed[side].get("ids") not in (None, digest_of_ids(books)):
            raise ValueError("its books give the tables other ids than the marker does")


def follow_schema(segment: Segment, at: int, before: Books) -> tuple[dict[int, dict], set[tuple[int, bool]]]:
    """Gives the definitions at the instant. Also gives the tables that lose values with no record of that, and whether it is after the instant."""
    definitions, unlogged = dict(before.definitions), set()
    for record in records_of(segment):
        if change := record.schema_change:
            unlogged |= {(int(table["id"]), record.timestamp > at) for table in (change.get("discarded") or []) + (change.get("unlogged_drops") or [])}
            if record.timestamp <= at:
                for id in change.get("dropped") or []:
                    definitions.pop(int(id), None)
                definitions.update((int(d["id"]), d) for d in change.get("defined") or [])
    return definitions, unlogged


OMITTED = b"\0L"


def entries_in(image: bytes) -> dict[int, bytes]:
    entries, stream = {}, io.BytesIO(image)
    while (start := stream.tell()) < len(image):
        if id := read_uvarint(stream):
            exactly(stream, read_uvarint(stream))
        else:
            exactly(stream, 1)
            id = read_uvarint(stream)
        entries[id] = image[start:stream.tell()]
    return entries


def elements_in(image: bytes, binding: list[int]) -> list[bytes]:
    """An omitted value is in both images of its update, so it would cancel out."""
    entries = {id: [b""] for id in binding}
    entries.update((id, [b"" if entry.startswith(OMITTED) else entry]) for id, entry in entries_in(image).items())
    return shard.elements_of(entries, binding, 1)


class Tally:
    """A table's lanes and its number of rows, as rows come and go."""

    def __init__(self, table: shard.Hashed, library: str | None) -> None:
        self.lanes, self.rows, self.binding, self.library = table.lanes, table.rows, table.table.get("binding", []), library
        self.waiting, self.bytes = {1: [], -1: []}, 0

    def add(self, image: bytes | None, sign: int) -> None:
        if image is not None:
            self.waiting[sign] += elements_in(image, self.binding)
            self.rows, self.bytes = self.rows + sign, self.bytes + len(image) + 1
        if self.bytes > 1 << 16:
            self.settle()

    def settle(self) -> list[int]:
        for sign, elements in self.waiting.items():
            self.lanes = shard.add_lanes(self.lanes, shard.lanes_of(elements, self.library), sign)
        self.waiting, self.bytes = {1: [], -1: []}, 0
        return self.lanes


class Replay:
    """Takes a table's rows from the earlier sync point to the instant. Lanes alone cannot follow a table that loses a column or its key."""

    def __init__(self, segment: Segment, at: int, first: dict, table: shard.Hashed, library: str | None) -> None:
        self.segment, self.at, self.first, self.library = segment, at, first, library
        self.kept = {column["id"] for column in table.table["columns"] or []}
        self.tally = Tally(table._replace(lanes=[0] * 256, rows=0), library)
        # Only the rows of which some update omits a value are held, by the binding of that time and their key.
        self.held: dict[tuple[int, ...], dict[bytes, list[bytes]]] = collections.defaultdict(dict)
        for binding, record in self.changes():
            old = entries_in(record.old or b"")
            if any(entry.startswith(OMITTED) for entry in old.values()):
                self.held[binding][self.key(binding, old)] = []

    @staticmethod
    def key(binding: tuple[int, ...], entries: dict[int, bytes]) -> bytes:
        return b"".join(entries.get(id, b"") for id in binding)

    def changes(self) -> Iterator[tuple[tuple[int, ...], Record]]:
        definition, id = self.first, int(self.first["id"])
        for record in (record for record in records_of(self.segment) if record.timestamp <= self.at):
            if record.schema_change is not None:
                definition = next((d for d in record.schema_change.get("defined") or [] if int(d["id"]) == id), definition)
            elif record.table == id:
                yield tuple(definition.get("binding") or []), record

    def add(self, entries: dict[int, bytes], sign: int) -> None:
        image = b"".join(entry for id, entry in entries.items() if id in self.kept)
        self.tally.add(image, sign)
        for binding, rows in self.held.items():
            images = rows.get(self.key(binding, entries), [])
            if sign > 0:
                images.append(image)
            elif image in images:
                images.remove(image)

    def read(self, conninfo: str, columns: list[dict]) -> Iterator[shard.Piece]:
        server = argparse.Namespace(conninfo=conninfo, restored=True)
        for piece in shard.own_rows(server, 0, {}, self.first["schema"], self.first["name"], columns):
            entries = shard.entries_by_column(piece, columns)
            for row in range(piece.text.count(b"\n")):
                self.add({id: column[row] for id, column in entries.items()}, 1)
            yield piece

    def load(self, conninfo: str, recorded: tuple[int, str]) -> None:
        columns = sorted(self.first["columns"] or [], key=lambda column: column["id"])
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            hasher = shard.Hasher(pool, 1, self.library, shard.Progress(recorded[0]))
            try:
                lanes, rows, distinct = hasher.hash_table(self.read(conninfo, columns), columns, self.first.get("binding") or [])
                fits = distinct and (rows, shard.table_digest(lanes, rows)) == recorded
            except KeyError:  # it lacks a column
                fits = False
        if not fits:
            sys.exit(f"the server of --before does not have {self.first['schema']}.{self.first['name']} as it was at the earlier sync point")

    def run(self, conninfo: str | None, recorded: tuple[int, str] | None) -> tuple[int, list[int]]:
        """Gives the number of rows at the instant, and their lanes. recorded is None if the earlier sync point has no rows of the table."""
        if recorded:
            self.load(conninfo, recorded)
        for binding, record in self.changes():
            held = self.held.get(binding, {}).get(self.key(binding, entries_in(record.old or b"")))
            stored = entries_in(held[0]) if held else {}
            for image, sign in (record.old, -1), (record.new, 1):
                if image is not None:
                    self.add({id: stored.get(id, b"") if entry.startswith(OMITTED) else entry for id, entry in entries_in(image).items()}, sign)
        return self.tally.rows, self.tally.settle()


def check_rows(segment: Segment, at: int, claimed: dict, checked: shard.Checked, library: str | None, before: str | None) -> bool:
    """Takes the commits up to the instant out of the restored rows, and adds the later ones. That must give the one sync point, and the other."""
    sides = {False: books_at(segment, segment.start, claimed["before"]["digest"]), True: books_at(segment, segment.end, claimed["after"]["digest"])}
    check_ids(segment, sides[False], sides[True], claimed)
    definitions, unlogged = follow_schema(segment, at, sides[False])
    ids = {(d["schema"], d["name"]): id for id, d in definitions.items() if d["kind"] == "table"}
    headings = {(s["name"], table["name"]): shard.entry(table, 0, "") for s in checked.node["shards"] for table in s["tables"]}
    if headings != {name: shard.entry(definitions[id], 0, "") for name, id in ids.items()}:
        raise ValueError("at the instant it has other tables or columns than the bundle")

    tallies, empty = {}, (0, shard.table_digest([0] * 256, 0))
    for name, table in checked.tables.items():
        for later, books in sides.items():
            binding = books.definitions.get(ids[name], table.table).get("binding") or []
            if (ids[name], later) not in unlogged and (binding == table.table.get("binding", []) or ids[name] not in books.sums):
                tallies[ids[name], later] = Tally(table, library)
    for record in records_of(segment):
        later = record.timestamp > at
        if tally := tallies.get((record.table, later)):
            tally.add(record.old, -1 if later else 1)
            tally.add(record.new, 1 if later else -1)

    ok, untied = True, []
    for name, table in checked.tables.items():
        fits = [(tally.rows, shard.table_digest(tally.settle(), tally.rows)) == books.sums.get(ids[name], empty)
                for later, books in sides.items() if (tally := tallies.get((ids[name], later)))]
        if not fits and (before or ids[name] not in sides[False].sums):
            first = sides[False].definitions.get(ids[name], definitions[ids[name]])
            fits = [Replay(segment, at, first, table, library).run(before, sides[False].sums.get(ids[name])) == (table.rows, table.lanes)]
        if not fits:
            untied.append(".".join(name))
        elif not all(fits):
            print(f"DIFFERS {'.'.join(name)}: the commits do not lead through its rows")
            ok = False
    if ok and untied:
        sys.exit(f"UNKNOWN {', '.join(untied)}: altered on both sides of the instant, so the check needs the earlier rows. "
                 f"Restore sync point {checked.statement['marker']['number']} into a second server, and name that with --before.")
    return ok


def main() -> int:
    parser = shard.arguments(__doc__)
    parser.add_argument("archive", help="the archive's folder, or a copy that has the node's segment of that time")
    parser.add_argument("--key", help="an auditor's NAME.pem, unless the archive is not encrypted")
    parser.add_argument("--authority", help="the deployment's ca.crt, if it is not beside the file of --key")
    parser.add_argument("--before", metavar="CONNINFO", help="a restore of the sync point before the instant, if the script has asked for one")
    parser.set_defaults(restored=True)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        library = shard.compile_lanes(folder)
        checked = shard.verify(args, library)
        statement, ok = checked.statement, checked.ok
        if ok and "instant" in statement:
            at, name = int(statement["instant"]["at"]), checked.node["name"]
            claimed, = (node for node in statement["instant"]["nodes"] if node["name"] == name)
            if claimed.get("left"):
                print("ok      the node was retired, and is as at the sync point before the instant")
                return shard.conclude(statement, ok)
            try:
                segment = Segment(os.path.join(args.archive, statement["deployment"]), name, args.key, int(statement["marker"]["u"]), int(statement["chain"][0]["u"]))
                check_chain(segment, at, claimed)
                ok = check_rows(segment, at, claimed, checked, library, args.before)
                beside_key = os.path.join(os.path.dirname(args.key or ""), "ca.crt")
                if args.authority or args.key and os.path.exists(beside_key):
                    check_signature_of_books(segment, args.authority or beside_key)
                elif ok and "ids" not in claimed["after"]:
                    print("Without --authority, commits that undo each other before the next sync point could be passed off as another table's.")
            except (ValueError, LookupError, OSError) as failure:
                print(f"DIFFERS the archive: {failure}")
                ok = False
    return shard.conclude(statement, ok)


if __name__ == "__main__":
    sys.exit(main())
