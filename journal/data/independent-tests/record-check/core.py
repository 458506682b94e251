"""The lab, the first clients, the faults and the judge of record-check. It derives from test/outside/outside-check, with the ids of
the list of promises, and without those of its excuses that no promise makes."""
import argparse, bisect, collections, contextlib, copy, datetime, http.client, itertools, json, math, os, pwd, random, re, select, shutil, signal, socket
import subprocess, sys, tempfile, threading, time, traceback, urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path

import psycopg

sys.dont_write_bytecode = True
import machine
import objects

GROUPS = 12  # Group 0 is the table `flex`, whose shape changes.
HEAVY = GROUPS  # One more group, whose transactions also change the large table `heavy`. Only some reads look at that.
GUARDED = HEAVY + 1  # For transactions across nodes under tidemark.max_loss, whose prepared parts would hold the others up.
SITES = ("east", "west")

# What the clients send besides their ordinary transactions. Each kind can be left out by its name.
REQUESTS = {
    "migrations": "schema changes and TRUNCATE, all through a third of the rounds",
    "composite": "ALTER TYPE ... ADD ATTRIBUTE of an indexed type, among those migrations",
    "default": "ADD COLUMN with a default that reads a table, among those migrations",
    "role": "SET LOCAL ROLE, with another role on each node, in a transaction across nodes",
    "swallow": "an error that the client ignores before PREPARE TRANSACTION",
    "reuse": "the identifier of a transaction across nodes that has just committed, used again",
    "sequence": "an import with its own ids, and then SET START WITH ... RESTART, before each round",
    "cache": "a draw from a cached sequence, in a statement that outlasts a switchover",
    "password": "a new password before each round",
    "explain": "a table made by EXPLAIN ANALYZE in a read-only transaction, before each round",
    "move": "a shard moves between two nodes in one transaction, among those migrations",
    "setval": "a table is emptied and setval moves its sequence back, every few seconds",
    "call": "a CALL that finds its payment already made and writes nothing, before each round",
    "logins": "a transaction across nodes under two logins, whose client leaves after the home's commit, before each round",
    "stale-clock": "the same under one login, and with a clock from before the PREPARE in place of the ticket",
    "damaged-ticket": "the same with one character of the ticket changed",
    "used-ticket": "the same with the identifier and the ticket of a transaction that has committed",
    "bulk": "one transaction rewrites a large table before each round, while the standby is read plainly",
    "pauses": "a client pauses for up to 2 s at some step of a commit across nodes",
    "heavy": "TRUNCATE, ADD and DROP COLUMN, updates beside large values and transactions of over 4 MB, on a table of over 1 MB",
    "max-loss": "two more clients commit with tidemark.max_loss at 0 or 2 s, on one node and across nodes",
    "new-key": "the archive gets new keys before half of the rounds",
}
STEPS = ("written", "prepared", "deciding", "committed")  # Of a commit across nodes. A client can pause after each.
LEASE = 6  # Seconds.
PATIENCE = 20  # Seconds in which sync points or the watermark must move, where they are promised to go on.
BAD_TICKETS = ("stale-clock", "damaged-ticket", "used-ticket")
BULK_ROWS = 30000
# Statements that once stopped a stream, a copy or a restore. One of them runs before each round, in a schema of its own.
ODD = {
    "box": ["CREATE TABLE t (area box)", "INSERT INTO t VALUES (box '(1,1),(-inf,-inf)' + point '(inf,inf)')"],
    "serial": ["CREATE TABLE serial (); CREATE TABLE t AS SELECT 1 AS i", "ALTER TABLE t ADD id serial"],
    "heading": ['CREATE TABLE "Report; Type: monthly" ()'],
    "storage": ["CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (1, repeat('x', 20000))",
                "ALTER TABLE t ALTER body SET STORAGE PLAIN", "UPDATE t SET id = 2"],
    "lz4": ["CREATE TABLE t (note text PRIMARY KEY)", "SET default_toast_compression = lz4", "INSERT INTO t VALUES (repeat('x', 400000))"],
    "wide": [f"CREATE TABLE t ({', '.join(f'c{i} bigint DEFAULT 0' for i in range(1000))}); INSERT INTO t DEFAULT VALUES",
             f"ALTER TABLE t {', '.join(f'ADD d{i} bigint DEFAULT 0' for i in range(30))}"],
}
# Faults that are played singly and in pairs. The method of the kind "a-b" is Run.do_a_b.
FAULTS = {
    "kill": "processes are killed, and started later",
    "restart": "processes are killed and started at once",
    "pause": "processes are frozen for up to 30 s",
    "hold": "a standby server is frozen, so that apply falls behind",
    "cut": "a site, a node or the link is cut off",
    "disk": "a server, an agent or a member of etcd returns with an old or empty disk",
    "leader": "a node's leader moves (only with --replicas)",
    "slot": "a replication slot is dropped",
    "clock": "a server's wall clock is stepped",
    "etcd": "all of etcd is lost, or restored from a snapshot",
    "switchover": "a switchover, whose command is sometimes killed",
    "failover": "a failover from a region that is killed, frozen, cut off or well",
    "back": "a failover to an earlier sync point",
    "force": "a forced failover, with the primary's region and the witness killed",
}
# Faults of several steps, each of which has a round to itself.
STORIES = {
    "late-switchover": "others switch over and back while a switchover waits for its yes",
    "late-failover": "the lost region returns while a failover that goes back waits for its yes",
    "repeat": "a failover without --to is repeated after the rejoin, while the link is cut",
    "rebuild": "etcd is rebuilt without the standby, which returns behind a cut link and fails over",
    "stale-etcd": "etcd is restored, just after a failover, from a snapshot of before it",
    "handoff-disk": "after a handoff, the former primary returns with an old or empty disk",
    "second-loss": "the new primary is lost before the old one follows it",
    "join": "a node is added, and the primary's region may be lost before its first copy",
    "retire": "a node is added, written to and retired, amid another fault",
    "half-retire": "a node is added, and its retirement is killed as soon as it has sealed the node",
    "frozen-command": "a command is frozen at some step, and wakes after others have finished its work and handed the role on",
    "frozen-step": "the same, but just after one of its writes to etcd, and the role may be handed on by a failover",
    "frozen-machine": "a primary's machine is frozen with all its clocks, and wakes after a failover",
    "last-commit": "a primary's machine loses its power, and returns with a disk from just before commits that never left its region",
    "last-commit-etcd": "the same, while etcd is restored from a snapshot",
    "lost-partner": "the process that hears of a server's commits is killed or frozen, and may lose its disk",
    "forgetful-member": "a member of etcd returns with an old disk while the only peer that knows better is down",
    "unseen-etcd": "etcd is restored while nobody can tell its members, so that they run",
    "unseen-failover": "as stale-etcd, but the restored members run",
    "no-fsync": "fsync is turned off on a primary's server",
    "no-library": "a primary's server starts without the library",
    "foretold": "status and a dry run are asked before a failover, with an objection and then without",
    "dead-machine": "a standby's machine dies for good, the primary's region is lost later, and an empty machine takes its place",
    "dead-leader": "the same, but its replica is promoted first (only with --replicas)",
    "stale-replica": "a standby's leader goes on without its replica and dies, and that replica is promoted (only with --replicas)",
    "planned-move": "a primary's leader hands its lease on, and its successor is frozen and replaced (only with --replicas)",
    "spent-lease": "a failover begins when the primary's leases have long run out",
    "renewed-lease": "a primary is cut off, returns for long enough to renew its leases, and is cut off again as a failover begins",
    "paused-client": "a client pauses at each step of a commit across nodes, until sync points have passed it",
    "bounded-loss": "the databases have tidemark.max_loss = 5s through a cut link, a failover, a suspension and the rejoin",
    "automatic": "the automatic failover is on, and the primary's region is killed, frozen or cut off",
    "false-alarms": "the automatic failover is on, through faults that are not the loss of the primary's region",
    "ready": "status is asked whether a failover is ready, beside some lasting fault, and then the primary's region is lost",
    "hooks": "each hook fails or hangs, and later succeeds",
    "paused": "the standby is paused, through a restart, until it is resumed or promoted",
    "old-standby": "a standby's server restarts with its own disk and then with an old one, and is read plainly at once",
    "merging": "segments are merged within seconds, while the agents that do so are restarted",
    "lost-migration": "a schema change is lost in a failover, and the old primary rejoins",
}
NEED_REPLICAS = {"leader", "dead-leader", "stale-replica", "planned-move"}
# Faults that are played only if --faults names them. Most change how the lab is set up, and need root or Go.
EXTRAS = {
    "power": "a machine, a region or all lose their power, and what they had not synced; do not combine it with old disks",
    "machine-clock": "the wall clock of a whole machine is stepped, under its Go processes too; it may be the operator's",
    "expiry": "the certificates of one process, one region or all expire, and are renewed later",
    "inner-cut": "one port is cut off within its region, or a leader from its replicas; connected clients still reach it",
    "stall": "the disks of a machine, a node or a region finish no write for up to 30 s, also throughout a failover",
    "full-disk": "the disks of a machine, a node or a region have no room for a while",
    "failing-disk": "the disks of a machine or a node lose what was not synced and fail every call, while their processes run on",
    "blackout": "both regions lose their power, and so does the archive's disk",
    "region-clock": "the wall clocks of a whole region are stepped together",
    "recopy": "a standby node is copied again, once or twice",
    "fresh-copy": "the primary's region is lost just after a node's new copy, and that node may be silent during the failover",
}
OWN_DISKS = {"power", "stall", "full-disk", "failing-disk", "blackout"}  # These need a disk for each machine.
GROUPS_OF_KINDS = {"odd": ODD, "stories": STORIES, "plain": FAULTS}
DISK_ERRORS = "(?i)no space left on device|input/output error|read-only file system"
JOINING = {"join", "retire", "half-retire", "grow", "grow-amid-handoff"}
JOINS = 3  # How many nodes the lab keeps in reserve for those.
START = time.time() - time.monotonic()
SCHEMA = """CREATE SCHEMA {s}; CREATE SEQUENCE {s}.cached CACHE 20; CREATE SEQUENCE {s}.probe;
CREATE TABLE {s}.log (key bigint PRIMARY KEY, id bigint GENERATED ALWAYS AS IDENTITY, c bigint DEFAULT nextval('{s}.cached'));
CREATE TABLE {s}.hot (g int PRIMARY KEY, ver bigint NOT NULL, key bigint);
CREATE TABLE {s}.docs (g int REFERENCES {s}.hot, k int, mail text UNIQUE, body text, n numeric, f float8, t timestamptz, j jsonb,
                       size int GENERATED ALWAYS AS (length(mail)) STORED, PRIMARY KEY (g, k));
CREATE TABLE {s}.bag (g int, v int) PARTITION BY RANGE (v);
CREATE TABLE {s}.bag_low PARTITION OF {s}.bag FOR VALUES FROM (0) TO (2); CREATE TABLE {s}.bag_high PARTITION OF {s}.bag DEFAULT;
CREATE TABLE {s}.flex (id serial PRIMARY KEY, v int);
CREATE TYPE {s}.money AS (amount int); CREATE TABLE {s}.prices (price {s}.money); CREATE INDEX ON {s}.prices (price);
CREATE TABLE {s}.orders (id bigint GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY); INSERT INTO {s}.orders DEFAULT VALUES;
CREATE TABLE {s}.bulk (id int PRIMARY KEY, pass int NOT NULL, padding text); CREATE TABLE {s}.strays (note text);
CREATE TABLE {s}.heavy (id int PRIMARY KEY, v int NOT NULL, pad text, body text);
CREATE TABLE {s}.tickets (id serial PRIMARY KEY);
CREATE TABLE {s}.halves (id bigint PRIMARY KEY); CREATE TABLE {s}.payments (id bigint PRIMARY KEY);
CREATE PROCEDURE {s}.pay(k bigint) LANGUAGE plpgsql
    AS 'BEGIN IF NOT EXISTS (SELECT FROM {s}.payments WHERE id = k) THEN INSERT INTO {s}.payments VALUES (k); END IF; END';
CREATE TABLE {s}.settings (value int); INSERT INTO {s}.settings VALUES (7);
CREATE FUNCTION {s}.setting() RETURNS int STABLE LANGUAGE plpgsql
    AS 'DECLARE v int; BEGIN SELECT value INTO STRICT v FROM {s}.settings; RETURN v; END';
INSERT INTO {s}.hot SELECT g, 0 FROM generate_series(0, {last}) g"""
# A node gives up the moving shard if it has it, and takes it if not. On both nodes of a transaction, that is a move.
MOVE = """DO $$ BEGIN
    IF EXISTS (SELECT FROM pg_namespace WHERE nspname = 'shard_9000') THEN
        ALTER SCHEMA shard_9000 RENAME TO gone; DROP SCHEMA gone CASCADE;
    ELSE
        CREATE SCHEMA staged; CREATE TABLE staged.coins AS SELECT generate_series(1, 50); ALTER SCHEMA staged RENAME TO shard_9000;
    END IF; END $$"""
now = lambda: START + time.monotonic()
other = lambda site: SITES[site == "east"]
instant = lambda ts: f"{datetime.datetime(1970, 1, 1) + datetime.timedelta(microseconds=ts):%Y-%m-%dT%H:%M:%S.%f}Z"
schema = lambda node: f"shard_{int(node[1:]):04}"


class CannotJudge(Exception):
    """The run did not get far enough for a verdict."""


class Failed(Exception):
    def __init__(self, state, message, tags=()):
        super().__init__(f"{state} {message}"[:300])
        self.state = state
        self.tags = tags


class Conn:
    """An ordinary connection that gives up on a silent server, and tells which statements of a message had completed."""

    def __init__(self, conninfo, patience):
        try:
            self.c = psycopg.connect(conninfo, autocommit=True, connect_timeout=2, options="-c lock_timeout=3s")
        except psycopg.Error as e:
            raise Failed(None, e)
        self.port = self.c.info.port
        self.patience = patience
        self.warnings = warnings = set()
        self.c.add_notice_handler(lambda notice: warnings.add(notice.sqlstate))
        if os.getuid() == 0:
            with socket.socket(fileno=os.dup(self.c.pgconn.socket)) as own:
                own.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, machine.Network.CLIENT_MARK)

    def run(self, sql):
        """Gives the first row of each statement that has one."""
        pg = self.c.pgconn
        end = now() + self.patience
        rows = []
        tags = []
        error = None
        try:
            pg.send_query(sql.encode())
            while True:
                while (unsent := pg.flush()) or pg.is_busy():
                    if not any(select.select([pg.socket], [pg.socket] * unsent, [], max(0, end - now()))):
                        raise TimeoutError("no answer")
                    pg.consume_input()
                r = pg.get_result()
                if r is None:
                    break
                if r.status == psycopg.pq.ExecStatus.FATAL_ERROR:
                    error = error or ((r.error_field(ord("C")) or b"").decode() or None, r.error_message.decode().split("\n")[0])
                    continue
                tags.append(r.command_status.decode())
                if r.ntuples:
                    rows.append([(v := r.get_value(0, i)) and bytes(v).decode() for i in range(r.nfields)])
        except (psycopg.Error, OSError) as e:
            self.c.close()
            error = error or (None, e)
        if error:
            raise Failed(*error, tags)
        return rows

    def undo(self):
        try:
            self.run("ROLLBACK")
        except Failed:
            self.c.close()


def table(s, name, d):
    return f"tidemark.at(NULL::{s}.{name}, {d})" if d else f"{s}.{name}"


def digests(s, d=None, g=None):
    """SQL for {group: digest}: of the present or of the point D, of all groups or of one."""
    parts = [f"SELECT g, md5(x::text) r FROM {table(s, name, d)} x" for name in ("hot", "docs", "bag")]
    if not g:
        parts.append(f"SELECT 0, x::text FROM tidemark.rows_at('{s}.flex', {d}) x" if d else
                     f"SELECT 0, (SELECT jsonb_object_agg(key, value) FROM jsonb_each_text(to_jsonb(x)))::text FROM {s}.flex x")
        parts.append(f"SELECT 0, 'shard' FROM tidemark.tables_at({d}) WHERE name = 'shard_9000.coins'" if d else
                     "SELECT 0, 'shard' FROM pg_tables WHERE schemaname = 'shard_9000'")
    return f"""(SELECT jsonb_object_agg(g, h) FROM (SELECT g, left(md5(string_agg(r, ',' ORDER BY r COLLATE "C")), 12) h
               FROM ({' UNION ALL '.join(parts)}) y WHERE {'true' if g is None else f'g = {g}'} GROUP BY g) z)"""


def heavy_digest(s: str, d: int | None = None) -> str:
    """SQL for the digest of `heavy`, whatever its columns: of the present or of the point D."""
    rows = (f"SELECT x::text r FROM tidemark.rows_at('{s}.heavy', {d}) x" if d else
            f"SELECT (SELECT jsonb_object_agg(key, value) FROM jsonb_each_text(to_jsonb(x)))::text r FROM {s}.heavy x")
    return f"(SELECT count(*) || ':' || coalesce(sum(hashtextextended(r, 0)), 0) FROM ({rows}) y)"


def read_node(conn, node, d=None, heavy=False):
    s = schema(node)
    keys, rows, ids, cached, total, groups, large = conn.run(f"""SELECT range_agg(int8range(key, key + 1)), count(*), count(DISTINCT id),
        count(DISTINCT c), coalesce(sum((key % 997 + 1) * (id + 3 * c)::numeric), 0), {digests(s, d)},
        {heavy_digest(s, d) if heavy else 'NULL'} FROM {table(s, 'log', d)}""")[0]
    return dict(node=node, keys=[[int(a), int(b)] for a, b in re.findall(r"\[(\d+),(\d+)\)", keys or "")], rows=int(rows),
                distinct=min(int(ids), int(cached)), sum=int(total), groups=json.loads(groups or "{}"), heavy=large)


def read_sequences(conn, node):
    """For each of two tables, its next id and the highest that is stored. The first must be above the second."""
    s = schema(node)
    names = ("orders", "tickets")
    rows = conn.run("; ".join(f"SELECT nextval('{s}.{name}_id_seq'), coalesce(max(id), 0) FROM {s}.{name}" for name in names))
    return [dict(node=node, table=name, next=int(following), highest=int(highest)) for name, (following, highest) in zip(names, rows)]


def changes(s, g, key, rnd, kinds):
    """Statements that change only group g, and `prices`, which is left to "verify --deep"."""
    k, k2 = rnd.sample(range(6), 2)
    if g == 0 and "composite" in kinds and rnd.random() < 0.1:
        return [f"DELETE FROM {s}.prices", f"ALTER TYPE {s}.money ADD ATTRIBUTE a{key} int",
                f"INSERT INTO {s}.prices (price.amount, price.a{key}) SELECT i, 1 FROM generate_series(1, 500) i"]
    if g == 0 and "default" in kinds and rnd.random() < 0.05:
        return [f"ALTER TABLE {s}.flex DROP IF EXISTS c0", f"ALTER TABLE {s}.flex ADD c0 int DEFAULT {s}.setting()"]
    if g == 0:
        c = f"c{k % 3}"
        fill = f"INSERT INTO {s}.flex (v) SELECT {key % 1000} FROM generate_series(1, 4)"
        return [fill, f"DELETE FROM {s}.flex WHERE id < (SELECT max(id) - 40 FROM {s}.flex)", rnd.choice([
            f"TRUNCATE {s}.flex", f"TRUNCATE {s}.flex RESTART IDENTITY; {fill}", f"TRUNCATE {s}.flex; {fill}",
            f"ALTER TABLE {s}.flex ADD IF NOT EXISTS {c} int DEFAULT {key}", f"ALTER TABLE {s}.flex ADD IF NOT EXISTS {c} text",
            f"ALTER TABLE {s}.flex DROP IF EXISTS {c}", f"ALTER TABLE {s}.flex ALTER v TYPE {rnd.choice(['int', 'numeric'])} USING v + 1",
            f"CREATE INDEX IF NOT EXISTS flex_v ON {s}.flex (v)", f"DROP INDEX IF EXISTS {s}.flex_v",
            f"DROP TABLE {s}.flex; CREATE TABLE {s}.flex (id serial PRIMARY KEY, v int); {fill}",
            f"ALTER TABLE {s}.flex RENAME TO was; UPDATE {s}.was SET v = v + 1; ALTER TABLE {s}.was RENAME TO flex",
            f"SAVEPOINT a; ALTER TABLE {s}.flex ADD undone int DEFAULT 1; ROLLBACK TO a"]), f"UPDATE {s}.flex SET v = v + 1 WHERE id % 3 = 0"]
    body = f"(SELECT string_agg(md5(i || '{key}'), '') FROM generate_series(1, {rnd.choice([1, 1, 1, 150])}) i)"
    one = f"(tableoid, ctid) IN (SELECT tableoid, ctid FROM {s}.bag WHERE g = {g} AND v = {k % 4} LIMIT %d)"
    return rnd.sample([
        f"""INSERT INTO {s}.docs VALUES ({g}, {k}, 'm{key}', {body}, {key} / 7.0, random(), clock_timestamp(), '{{"é": [{key}]}}')
            ON CONFLICT (g, k) DO UPDATE SET body = excluded.body""",
        f"UPDATE {s}.docs SET n = n + 1, f = NULLIF({k}, 0) / 3.0 WHERE g = {g} AND k = {k}",  # Leaves the TOASTed value alone.
        f"DELETE FROM {s}.docs WHERE g = {g} AND k = {k2} AND {key} % 3 = 0",
        f"UPDATE {s}.docs SET k = {k2} WHERE g = {g} AND k = {k} AND NOT EXISTS (SELECT FROM {s}.docs WHERE g = {g} AND k = {k2})",
        f"""UPDATE {s}.docs SET mail = 'm{key}x' WHERE mail = 'one{g}';
            UPDATE {s}.docs SET mail = 'one{g}' WHERE g = {g} AND k = {k}""",  # A unique value moves between rows.
        f"INSERT INTO {s}.bag VALUES ({g}, {k % 4}), ({g}, {k % 4})",  # Equal rows, and no key.
        f"DELETE FROM {s}.bag WHERE {one % 3}", f"UPDATE {s}.bag SET v = {k2 % 4} WHERE {one % 1}",
        f"SAVEPOINT a; DELETE FROM {s}.docs WHERE g = {g}; ROLLBACK TO a"], 2)


def heavy_change(s: str, key: int, rnd: random.Random) -> tuple[str, str]:
    """The name and the SQL of a change to `heavy`. It first fills the table up, so that this counts as large."""
    t = f"{s}.heavy"
    text = lambda n: f"(SELECT string_agg(md5(j || '-' || id || '-{key}'), '') FROM generate_series(1, {n}) j)"
    # Some bodies are stored out of line, some are inline and above 512 bytes, and most are NULL.
    fill = f"""INSERT INTO {t} (id, v, pad, body) SELECT id, {key}, repeat(md5(id::text), 13),
        {text('CASE WHEN id % 200 = 0 THEN 250 WHEN id % 40 = 0 THEN 20 ELSE 0 END')}
        FROM (SELECT generate_series(1, 3000) EXCEPT SELECT id FROM {t}) missing (id)"""
    c = f"c{rnd.randrange(3)}"
    add = f"ALTER TABLE {t} ADD IF NOT EXISTS {c} int {rnd.choice(['', f'DEFAULT {key}', f'DEFAULT {key}'])}"
    vary = f"UPDATE {t} SET {c} = NULLIF(id % 3, 0) * {key} WHERE id % 20 = 0"
    drop = f"ALTER TABLE {t} DROP IF EXISTS {c}"
    beside = f"UPDATE {t} SET v = v + 1 WHERE id % {rnd.choice([20, 40, 200])} = 0"
    every = f"UPDATE {t} SET v = v + 1"
    name, *steps = rnd.choice([
        ("truncate", f"TRUNCATE {t}"), ("truncate", beside, f"TRUNCATE {t}", fill, beside),
        ("add", add), ("add", beside, add, vary), ("add", add, vary), ("drop", drop), ("drop", beside, drop, beside), ("drop", add, vary, drop, add),
        ("beside", beside), ("beside", beside, f"UPDATE {t} SET body = {text(250)} WHERE id % 400 = 0", beside),
        ("beside", beside, f"DELETE FROM {t} WHERE id < 0 OR id % 600 = 0", f"UPDATE {t} SET id = -id WHERE id % 400 = 0", beside),
        ("rewrite", f"ALTER TABLE {t} ALTER v TYPE {rnd.choice(['int', 'bigint'])} USING v + 1"),
        ("large", every, every, "SELECT pg_sleep(1)", beside),
        ("large", beside, "SAVEPOINT b", every, every, "ROLLBACK TO b", beside),
        ("large", every, every, rnd.choice([add, drop]), beside), ("aborted", every, every, "SELECT 1 / (count(*) - 1) FROM pg_sleep(1)")])
    return name, "; ".join([fill, *steps])


class Run:
    """One lab, its clients, its faults and its operator. All that they see goes to note()."""

    def __init__(self, args, folder):
        self.args = args
        self.dir = folder
        self.lab_dir = folder + "/lab"
        self.rnd = random.Random(args.seed)
        self.nodes = [f"n{i}" for i in range(args.nodes)]
        self.keys = {n: (itertools.count(1), itertools.count(10**8)) for n in self.nodes}  # The second is for likely refusals.
        self.file = open(folder + "/record.jsonl", "w")
        self.lock = threading.Lock()
        self.markers = {}
        self.handoffs = {}
        self.status = {}
        self.threads = []
        self.errors = []
        self.writing = self.watching = True
        self.migrating = False
        self.epoch = 1
        self.follower = None
        self.moved = set()
        self.kinds = args.kinds
        self.switching = False  # A switchover's command is running.
        self.used_gids = {}  # For each home, an identifier whose transaction has committed.
        self.joins = 0
        self.bounded = False  # The databases have a tidemark.max_loss.
        self.suspended = False  # It may have been suspended for a copy.
        self.commits = []  # The timestamp, the home and the epoch of each acknowledged transaction.
        self.merged = []  # Spans of U that lie in merged objects.
        self.old_keys = set()  # The ids of the archive's keys before the last rotation.
        self.bin = "bin"
        self.disks = None
        self.poolers = {}  # The process at each pooler's port.
        self.tickets = threading.Lock()  # Keeps a look at the sequences apart from a setval.
        # A disk cannot be mounted anew while another fault starts its machine.
        self.hands = threading.RLock() if self.kinds & OWN_DISKS else contextlib.nullcontext()

    def note(self, what, **fields):
        """Times are monotonic. `step` is how far this machine's wall clock has moved away from them since the start."""
        with self.lock:
            print(json.dumps(dict(what=what, at=now(), step=time.time() - now(), **fields)), file=self.file, flush=True)

    def spawn(self, work, *args):
        def guarded():
            try:
                work(*args)
            except Exception:
                self.errors.append(traceback.format_exc())
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def command(self, argv, limit, quiet=False):
        began = now()
        try:
            p = subprocess.run(argv, capture_output=True, text=True, timeout=limit, stdin=subprocess.DEVNULL)
            rc = p.returncode
            out = p.stdout
            err = p.stderr
        except subprocess.TimeoutExpired:
            rc = -9
            out = ""
            err = "killed"
        done = dict(argv=[Path(argv[0]).name, *argv[3:]], began=began, rc=rc, err=err[-2000:],
                    out=[json.loads(line) for line in out.splitlines() if line.startswith("{")])
        if not quiet:
            self.note("command", **done)
            print(f"{began - self.began:7.1f} {' '.join(done['argv'])}: exit {rc} in {now() - began:.1f} s", file=sys.stderr)
        return argparse.Namespace(**done)

    def desk(self, name: str, *keys: str) -> None:
        """Makes a tls.dir for somebody who has only these files of keys, as they are now."""
        tls = Path(self.lab_dir, "tls")
        folder = Path(self.lab_dir, name)
        folder.mkdir(exist_ok=True)
        for path in (tls / "ca.crt", *tls.glob("revoked.*"), *(tls / key for key in keys)):
            shutil.copy(path, folder)

    def copy_authority(self) -> None:
        """Takes the copy that docs/encryption.md asks for: at the start, and after "certs new-authority" alone."""
        self.desk("first-key", "ca.key")
        self.desk("no-key")

    def tm(self, words, limit=100, quiet=False, site=None, desk=None, truthful=True):
        if words.startswith("recopy"):
            self.suspend_max_loss()
        config = f"sites/{site}.yaml" if site else f"{desk}/tidemark.yaml" if desk else "tidemark.yaml"
        if desk:
            Path(self.lab_dir, config).write_text(Path(self.lab_dir, "tidemark.yaml").read_text().replace(f"{self.lab_dir}/tls", f"{self.lab_dir}/{desk}"))
        if truthful and re.search("--force|--without", words) and not re.search("^hooks:", text := Path(self.lab_dir, config).read_text(), re.M):
            config += f".{threading.get_ident()}"  # With a hook that fences nothing, the command rests on the operator's word.
            Path(self.lab_dir, config).write_text(text + '\nhooks: {fence: "true"}\n')
        return self.command([f"{self.bin}/tidemark", "-c", f"{self.lab_dir}/{config}", *words.split(), "--json"], limit, quiet)

    def suspend_max_loss(self) -> None:
        """The guide asks for that before a copy and before a node is added."""
        if self.kinds & {"max-loss", "bounded-loss"}:
            self.suspended = True
            self.tm("max-loss suspend -y --reason copy", 20)

    def lab(self, words, quiet=False):
        return self.command([f"{self.bin}/tidemark-lab", "--dir", self.lab_dir, *words.split()], 120, quiet)

    def fault(self, words):
        with self.hands:
            return self.lab("fault " + words)

    def servers(self):
        return json.loads(Path(self.lab_dir, "lab.json").read_text())["servers"]

    def on_leader(self, site, node, sql, role="conninfo"):
        """Runs SQL on whichever of a node's servers takes writes. Gives its rows, or None if it failed everywhere."""
        for server in self.servers():
            if server["cluster"] == site and server["node"] == node:
                try:
                    conn = Conn(server[role] + " target_session_attrs=read-write", 10)
                    return sql(conn) if callable(sql) else conn.run(sql)
                except Failed:
                    continue
        return None

    def transact(self, conns, rnd, likely=True, heavy=False, pause=None, max_loss=None):
        """One transaction on {node: Conn}, by the protocol of docs/applications.md if there are two. Gives its record.

        `pause` is one of STEPS, with a function to call after that step. One part asks for `max_loss`, in seconds.
        """
        def reached(step: str) -> None:
            if pause and pause[0] == step:
                w["paused"] = step
                pause[1]()

        guarded = max_loss is not None and len(conns) == 2
        asking = max_loss is not None and rnd.choice(sorted(conns))
        if not pause and not guarded and len(conns) == 2 and "pauses" in self.kinds and rnd.random() < 0.02:
            pause = rnd.choice(STEPS), lambda: time.sleep(rnd.choice([0.1, 0.3, 0.7, 1, 2]))
        flex = not heavy and not guarded and "migrations" in self.kinds and rnd.random() < (0.15 if self.migrating else 0.0005)
        move = [MOVE] * (flex and len(conns) == 2 and "move" in self.kinds and rnd.random() < 0.5)
        stated = rnd.choice([self.epoch - 1, self.epoch]) if rnd.random() < 0.04 else 0
        w = dict(began=now(), outcome="refused", parts=[], stated=stated, known_epoch=self.epoch, move=bool(move))
        outdated = []  # A session keeps the setting that its database had when it began.
        try:
            for node, conn in sorted(conns.items()):
                s = schema(node)
                g = HEAVY if heavy else GUARDED if guarded else 0 if flex else min(rnd.randrange(1, GROUPS), rnd.randrange(1, GROUPS))
                key = next(self.keys[node][not likely])
                p = dict(node=node, server=self.names[conn.port], key=key, g=g)
                w["parts"].append(p)
                begin = f"BEGIN{rnd.choice(['', ' READ WRITE'])}; SET LOCAL tidemark.epoch = {stated};"
                begin += f"SET LOCAL tidemark.max_loss = '{max_loss}s';" * (node == asking)
                conn.warnings.clear()
                if not likely or rnd.random() < 0.002:  # A read that is confirmed by its commit.
                    conn.run(f"{begin} UPDATE {s}.hot SET ver = ver WHERE false")
                    p["saw"] = read_node(conn, node)
                    begin = ""
                (ver,), (id, c), (digest, epoch, clock, bound) = conn.run(f"""{begin}
                    UPDATE {s}.hot SET ver = ver + 1, key = {key} WHERE g = {g} RETURNING ver; {'; '.join(changes(s, g, key, rnd, self.kinds) + move)};
                    INSERT INTO {s}.log VALUES ({key}) RETURNING id, c;
                    SELECT {digests(s, g=g)} ->> '{g}', tidemark.current_epoch(), tidemark.clock(), current_setting('tidemark.max_loss')""")
                if bound != "off":
                    w["max_loss"] = min(int(bound.rstrip("s")), w.get("max_loss", math.inf))
                if node != asking and (bound != "off") != self.bounded:
                    outdated.append(conn)
                p.update(ver=int(ver), id=int(id), c=int(c), digest=digest, epoch=int(epoch or 0), clock=int(clock))
                if heavy:
                    w["chore"], sql = heavy_change(s, key, rnd)
                    p["heavy"] = conn.run(f"{sql}; SELECT {heavy_digest(s)}")[-1][0]
            reached("written")
            if rnd.random() < 0.001:
                time.sleep(rnd.uniform(0, 3))  # An open transaction, for a handoff to meet.
            home, *rest = rnd.sample(w["parts"], len(conns))
            home["home"] = True
            gid = f"tidemark:{home['node']}:{home['key']}"
            decide = ""
            abandon = rnd.random()
            oddity = rnd.choice(["role", "swallow", "reuse"] + [None] * 300)
            if rest and oddity in self.kinds and not guarded:
                w["oddity"] = oddity
                if oddity == "role":
                    for node, conn in conns.items():
                        conn.run(f"SET LOCAL ROLE tenant_{node}")
                elif oddity == "swallow":
                    with contextlib.suppress(Failed):
                        conns[rest[0]["node"]].run("SELECT 1 / 0")
                else:
                    gid = self.used_gids.pop(home["node"], gid)
            if rest:
                tickets = [conns[p["node"]].run(f"PREPARE TRANSACTION '{gid}'; SELECT tidemark.ticket()")[0][0] for p in rest]
                decide = f"SELECT tidemark.decide('{gid}', {', '.join(map(repr, tickets))});"
                reached("prepared")
                if pause and pause[0] == "deciding":
                    conns[home["node"]].run(decide)
                    decide = ""
                    reached("deciding")
            w["abandoned"] = bool(rest) and abandon < 0.001
            if w["abandoned"] and abandon < 0.0005:
                raise Failed(None, "abandoned")
            w.update(sent=now(), outcome="unknown")
            ts, epoch = conns[home["node"]].run(f"{decide} COMMIT; SELECT tidemark.last_commit_ts(), tidemark.current_epoch()")[-1]
            w.update(outcome="acked", ts=int(ts), acked=now())
            if "max_loss" in w:
                w["unprotected"] = "TM002" in conns[home["node"]].warnings
            self.commits.append((w["ts"], home["node"], home["epoch"]))
            home.update(done=now(), epoch=home["epoch"] or int(epoch or 0))
            self.epoch = max(self.epoch, home["epoch"])
            reached("committed")
            w["idle"] = now() - w["acked"]
            for p in rest * (not w["abandoned"]):
                conns[p["node"]].run(f"COMMIT PREPARED '{gid}@{ts}'")
                p["done"] = now()
                self.used_gids[home["node"]] = gid
        except Failed as e:
            w["error"] = str(e)
            if w["outcome"] == "unknown" and e.state in ("25006", "40001", "TM001") and "COMMIT" not in e.tags:
                w["outcome"] = "refused"
            for conn in conns.values():
                conn.undo()
        for conn in outdated:
            conn.c.close()
        self.note("write", **w)
        return w

    def pinned_writer(self, server, rnd):
        """Keeps one connection to one server, whatever its role, and waits out a pause."""
        conn = None
        likely = False
        s = schema(server["node"])
        while self.writing:
            time.sleep(rnd.uniform(0, 0.06 if likely else 0.25))
            try:
                conn = conn if conn and not conn.c.closed else Conn(server["conninfo"], 70)
                if likely and self.switching and "cache" in self.kinds:
                    conn.run("DISCARD SEQUENCES")
                    conn.run(f"SELECT nextval('{s}.cached') FROM pg_sleep(3)")
                likely = self.transact({server["node"]: conn}, rnd, likely)["outcome"] == "acked"
                if not likely and rnd.random() < 0.2:
                    sent = now()
                    sql = rnd.choice([f"SELECT nextval('{s}.probe')", f"SELECT setval('{s}.probe', 7)", "CREATE SCHEMA p; DROP SCHEMA p"])
                    try:
                        conn.run(f"BEGIN READ WRITE; {sql}; COMMIT")
                        self.note("probe", server=server["name"], sql=sql, sent=sent, acked=now())
                    except Failed:
                        self.note("probe", server=server["name"], sql=sql, sent=sent)
                        conn.undo()
            except Failed:
                likely = False

    def roaming_writer(self, rnd, protected=False):
        """Lets libpq find the primary."""
        conns = {}
        while self.writing:
            time.sleep(rnd.uniform(0, 0.06))
            chosen = rnd.sample(self.nodes, min(rnd.choice([1, 2]), len(self.nodes)))
            try:
                for node in (n for n in chosen if n not in conns or conns[n].c.closed):
                    ports = [str(p) for p in self.poolers or self.names if f"-{node}-" in self.names[p]]
                    conns[node] = Conn(f"host={','.join(['127.0.0.1'] * len(ports))} port={','.join(rnd.sample(ports, len(ports)))} "
                                       "user=app dbname=postgres sslmode=disable target_session_attrs=read-write", 8)
            except Failed:
                time.sleep(0.2)
                continue
            if self.transact({n: conns[n] for n in chosen}, rnd, max_loss=rnd.choice([0, 0, 0, 2]) if protected else None).get("error", "").startswith("25006"):
                for node in chosen:
                    conns[node].c.close()

    def heavy_writer(self, node: str, rnd: random.Random) -> None:
        while self.writing:
            time.sleep(rnd.uniform(0, 5))
            for site in SITES:
                self.on_leader(site, node, lambda conn: self.transact({node: conn}, rnd, heavy=True))

    def balancer(self, server):
        """Asks one server's agent whether to send it writes, as a load balancer does. Only a yes is recorded."""
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while self.writing:
            time.sleep(0.2)
            sent = now()
            with contextlib.suppress(OSError, http.client.HTTPException):
                with direct.open(server["metrics_url"].replace("/metrics", "/primary"), timeout=40) as reply:
                    self.note("offered", server=server["name"], sent=sent, text=reply.read().decode())

    def ticket_writer(self, rnd):
        """Fills a table, and now and then empties it and moves its sequence back."""
        while self.writing:
            time.sleep(rnd.uniform(0, 2))
            node = rnd.choice(self.nodes)
            s = schema(node)
            fill = f"INSERT INTO {s}.tickets SELECT FROM generate_series(1, 200)"
            # The DELETE commits first, so the sequence is above every stored id at all times.
            reset = f"BEGIN; DELETE FROM {s}.tickets; COMMIT; SELECT setval('{s}.tickets_id_seq', 1, false)"
            with self.tickets:
                self.on_leader(self.primary, node, rnd.choice([fill, fill, reset]))

    def reader(self, server, rnd):
        """Reads one server at D, whatever its role: the newest point, a recent one, or any."""
        conn = None
        unwilling = 0
        while self.watching:
            time.sleep(rnd.uniform(0.1, 0.9))
            numbers = list(self.markers)
            dice = rnd.random()
            if not numbers or (unwilling > 3 and rnd.random() < 0.6):
                continue
            point = max(numbers) if dice < 0.5 else rnd.choice(numbers[-500:] if dice < 0.8 else numbers)
            point = point if dice < 0.5 else max((n for n in range(point - 15, point + 1) if n % 16 == 0 and n in self.markers), default=point)
            seen = dict(source="at", server=server["name"], point=point, newest=dice < 0.5, began=now())
            try:
                conn = conn if conn and not conn.c.closed else Conn(server["admin_conninfo"], 10)
                seen.update(read_node(conn, server["node"], self.markers[point]["d"], heavy=rnd.random() < 0.2))
                unwilling = 0
                for (row,) in conn.run(f"SELECT to_jsonb(p) FROM tidemark.sync_points p WHERE number = {point}"):
                    self.marker(json.loads(row), server["name"])
            except Failed as e:
                seen["error"] = str(e)
                unwilling = unwilling + 1
            self.note("read", **seen)

    def plain_reader(self, server: dict, rnd: random.Random) -> None:
        """Reads one server with ordinary queries, whatever its role. Only answers are recorded."""
        conn = None
        while self.watching:
            time.sleep(rnd.uniform(0.2, 1.2))
            with contextlib.suppress(Failed):
                conn = conn if conn and not conn.c.closed else Conn(server["conninfo"], 10)
                self.note("plain", server=server["name"], **read_node(conn, server["node"], heavy=rnd.random() < 0.2))

    def marker(self, m, source):
        m = dict({k: int(m.get(k) or 0) for k in ("number", "epoch", "u", "d", "back_to", "skipped")}, checksum=m["checksum"][-64:])
        if self.markers.setdefault(m["number"], m) is m or self.markers[m["number"]] != m or source.startswith(SITES):
            self.note("marker", source=source, **m)

    def follow(self):
        start = 1
        while self.watching:
            self.follower = subprocess.Popen(["bin/tidemark", "-c", self.lab_dir + "/tidemark.yaml", "points", "--follow", "--json",
                                              *(["--from", str(start)] if start else ["--last", "1"])],
                                             stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
            start = 0
            for line in self.follower.stdout:
                m = json.loads(line)
                self.marker(m, "follow")
                start = m["number"]
            self.follower.wait()
            time.sleep(1)

    def watch(self):
        while self.watching:
            asked = self.tm("status", 20, quiet=True)
            for s in asked.out:
                if s.get("epoch") != self.status.get("epoch"):
                    self.list_handoffs()
                self.status = dict(s, began=asked.began)
                self.note("status", **{k: v for k, v in self.status.items() if k not in ("nodes", "at", "marker")}, u=int((s.get("marker") or {}).get("u", 0)))
                if s.get("marker"):
                    self.marker(s["marker"], "status")
            time.sleep(0.5)

    def list_handoffs(self):
        for h in self.tm("handoffs", 15, quiet=True).out:
            if self.handoffs.get(h["epoch"]) != h:
                self.handoffs[h["epoch"]] = h
                self.note("handoff", **h)

    # ------------------------------------------------------------ Faults. Each undoes its own harm, but for what mend() does.

    def place(self, rnd, side=None):
        site = side or rnd.choice([self.primary, other(self.primary)])
        return site, f"{site}-{rnd.choice(self.nodes)}"

    def target(self, rnd):
        (site, node) = self.place(rnd)
        role = rnd.choice(["", "leader:", "leader:", "replica:"] if self.args.replicas else [""])
        return rnd.choice([f"{role}server:{node}"] * 3 + [f"{role}agent:{node}"] * 2 + [role + node, f"agent:{site}", f"coordinator:{site}",
                          f"coordinator:{site}-c{rnd.randrange(2)}", f"etcd:{site}", "etcd:witness", site])

    def harm(self, do, undo, seconds):
        self.fault(do)
        time.sleep(seconds)
        self.fault(undo)

    def do_kill(self, rnd):
        t = self.target(rnd)
        self.harm(f"kill {t}", f"start {t}", rnd.choice([1, 3, 9]))

    def do_restart(self, rnd):
        for _ in range(rnd.choice([1, 3])):
            self.fault("restart " + (self.target(rnd) if rnd.random() < 0.9 else "all"))
            time.sleep(rnd.uniform(0, 2))

    def do_pause(self, rnd):
        t = self.target(rnd)
        self.harm(f"pause {t}", f"resume {t}", rnd.choice([1, 4, 7, 9, 30]))

    def do_hold(self, rnd):
        """Holds apply on one node, so that the secured watermark runs ahead of the sync points."""
        t = "server:" + self.place(rnd, other(self.primary))[1]
        self.harm(f"pause {t}", f"resume {t}", rnd.choice([8, 14]))

    def do_cut(self, rnd):
        site, node = self.place(rnd)
        self.harm("partition " + rnd.choice([site, node, "witness", "east west", f"--one-way {site} {other(site)}", f"{site} witness"]),
                  "heal", rnd.choice([2, 5, 9, 22]))

    def do_disk(self, rnd):
        """An empty disk, one from some seconds ago, or one from an earlier round."""
        (site, node) = self.place(rnd)
        dice = rnd.random()
        name = f"{node}-{rnd.choice('abcd'[:self.args.replicas + 1])}"
        t = rnd.choice([f"server:{name}", f"agent:{name}", name, name, rnd.choice([f"etcd:{site}", "etcd:witness"])])
        if dice < 0.3:
            self.fault(f"empty-disk {t}")
        elif dice < 0.65 and node not in self.moved and "etcd" not in t:
            self.fault(f"old-disk {t}")
        elif self.fault(f"snapshot-disk {t}").rc == 0:
            time.sleep(rnd.choice([3, 5, 10]))
            self.fault(f"old-disk {t}")

    def do_leader(self, rnd):
        node = self.place(rnd)[1]
        self.moved.add(node)  # The lab could not start an earlier round's disk in the other role.
        self.fault(f"move-leader {node} --how {rnd.choice(['planned', 'kill', 'pause'])} --away {rnd.choice([0, 2, 8])}s")

    def do_slot(self, rnd):
        self.fault(f"drop-slot leader:server:{self.place(rnd, self.primary)[1]}")

    def do_clock(self, rnd):
        t = self.place(rnd)[1]
        self.harm(f"clock {t} --offset {rnd.choice(['-24h', '-5s', '200ms', '5s', '24h'])}", f"clock {t} --offset 0s", 6)

    def do_etcd(self, rnd):
        if rnd.random() < 0.5:
            self.fault("lose-etcd")
        elif self.fault("snapshot-etcd").rc == 0:  # It can collide with the snapshot of one member.
            time.sleep(rnd.choice([0, 2, 8]))
            self.fault("roll-back-etcd")

    def do_switchover(self, rnd, kill_after=None):
        kill_after = kill_after or rnd.choice([100, 100, rnd.uniform(0.3, 1.5)])
        self.switching = True
        self.tm(f"switchover --to {other(self.primary)} -y --deadline {rnd.choice([8, 25])}s", kill_after)
        self.switching = False

    def do_failover(self, rnd, how=None):
        old = self.primary
        new = other(self.primary)
        how = how or rnd.choice(["kill", "kill", "partition", "pause", "link", "live"] + ["power"] * 6 * ("power" in self.kinds) +
                                ["stall"] * 6 * ("stall" in self.kinds))
        if how == "stall":
            with self.hands, self.disks.stalled(self.machines([old])):
                self.note("stall", places=[old])
                return self.do_failover(rnd, "live")
        began = now()
        if how == "power":
            self.cut_power(rnd.choice([[old], [old, new], [old, new, "witness"]]))
            self.fault(f"start {new} witness")
        elif how not in ("live", "back"):
            self.fault({"link": "partition east west", "force": f"kill {old} witness"}.get(how, f"{how} {old}"))
        extra = {"force": "--force", "back": f"--point {max(max(self.markers) - rnd.choice([5, 50, 150]), 1)}"}.get(how, "")
        time.sleep(rnd.choice([0, 1, 4]))
        for consent in ("", "--accept-loss"):
            if self.tm(f"failover --to {new} -y --deadline 25s {extra} {consent}", site=new).rc in (0, 10):
                break
        time.sleep(max(2, began + 30 - now()) if how == "pause" else 2)
        if how == "pause":  # It wakes, and at first hears of nothing.
            self.fault(f"partition {old}")
            self.harm(f"resume {old}", "heal", 3)

    def do_back(self, rnd):
        self.do_failover(rnd, "back")

    def do_force(self, rnd):
        self.do_failover(rnd, "force")

    def do_recopy(self, rnd):
        node = rnd.choice(self.nodes)
        for _ in range(rnd.choice([1, 2])):
            self.tm(f"recopy -y --node {node}")
            time.sleep(rnd.uniform(0, 4))

    def do_fresh_copy(self, rnd):
        """It consents to nothing, so every sync point must stay restorable."""
        old = self.primary
        new = other(old)
        node = rnd.choice(self.nodes)
        if rnd.random() < 0.7:
            self.tm(f"recopy -y --node {node}")
        else:
            self.fault(f"drop-slot leader:server:{old}-{node}")
        # The moment to hit is when sync points move again, since the copy then has no base snapshot yet.
        time.sleep(1)
        held = max(self.markers)
        end = now() + rnd.choice([1, 20, 20, 20])
        while max(self.markers) == held and now() < end:
            time.sleep(0.02)
        time.sleep(rnd.choice([0, 0, 0.3, 1]))
        silent = rnd.choice(["server:", "agent:", ""]) + f"{new}-{node}"
        do, undo = rnd.choice([("kill", "start"), ("pause", "resume")])
        silence = self.spawn(self.harm, f"{do} {silent}", f"{undo} {silent}", rnd.choice([0, 4, 12, 25]))
        self.fault(f"kill {old}")
        self.tm(f"failover --to {new} -y --deadline 25s", site=new)
        silence.join()

    def machines(self, places):
        """The names of the machines at these places. A server shares one with its agent."""
        processes = json.loads(Path(self.lab_dir, "lab.json").read_text())["processes"]
        names = {p["name"] for p in processes if p["kind"] != "server" and p["site"] in (*SITES, "witness")}
        names -= {name for name in names if re.search(r"-n\d+-", name) and name.split("-")[1] not in self.nodes}
        return sorted(name for name in names if any(place in ("all", name) or name.startswith(place + "-") for place in places))

    def settle_disks(self):
        """Puts every machine's folders on its own disk, which takes a restart of those that are not there."""
        strays = [name for name in self.machines(["all"]) if self.disks.strays(name) or name not in self.disks.mounted]
        if strays:
            targets = " ".join(name if "-" in name else f"etcd:{name}" for name in strays)
            self.fault(f"kill {targets}")
            if "blackout" in self.kinds and not self.disks.mounted:
                self.disks.adopt(machine.Disks.ARCHIVE)
            for name in strays:
                self.disks.adopt(name)
            self.fault(f"start {targets}")
        return not strays or self.recover()

    def cut_power(self, places):
        with self.hands:
            self.fault("kill " + " ".join(places))
            self.disks.lose_power(self.machines(places))
        self.note("power", places=places)

    def do_power(self, rnd):
        site, node = self.place(rnd)
        places = rnd.choice([[rnd.choice(self.machines([node]))], [node], [site], [site], [*SITES], ["all"], [site, "witness"]])
        self.cut_power(places)
        time.sleep(rnd.choice([0, 2, 8]))
        self.fault("start " + " ".join(places))

    def pick_disks(self, rnd, whole_region):
        """The name of a place, as the lab's faults take it, and its machines."""
        site, node = self.place(rnd)
        one = rnd.choice(self.machines(["all"]))
        place = rnd.choice([one, one, node] + [site] * whole_region)
        if place == one:
            return (one if "-" in one else f"etcd:{one}"), [one]
        return place, self.machines([place])

    def do_stall(self, rnd):
        place, names = self.pick_disks(rnd, True)
        with self.hands, self.disks.stalled(names):
            self.note("stall", places=[place])
            time.sleep(rnd.choice([3, 8, 15, 30]))

    def do_full_disk(self, rnd):
        place, names = self.pick_disks(rnd, True)
        with self.hands, self.disks.full(names):
            self.note("bad_disk", how="full", machines=names)
            time.sleep(rnd.choice([3, 8, 20]))
            if rnd.random() < 0.4:
                self.fault(f"kill {place}")

    def do_failing_disk(self, rnd):
        place, names = self.pick_disks(rnd, False)
        with self.hands:
            self.disks.fail(names)
            self.note("bad_disk", how="failing", machines=names)
            time.sleep(rnd.choice([1, 4, 10]))
            self.fault(f"kill {place}")
            self.disks.remount(names)
        self.fault(f"start {place}")

    def do_blackout(self, rnd):
        with self.hands:
            self.note_restorable()
            self.fault("kill east west")
            self.disks.lose_power(self.machines(SITES) + [machine.Disks.ARCHIVE])
            self.note_restorable(after_blackout=True)
        self.note("power", places=[*SITES, machine.Disks.ARCHIVE])
        self.fault("start east west")

    def note_restorable(self, after_blackout=False):
        listed = self.tm("archive list", 30)
        spans = [(r["from"]["number"], r["to"]["number"]) for a in listed.out for r in a["restorable"] or []]
        self.note("restorable", spans=spans, rc=listed.rc, after_blackout=after_blackout)

    def do_region_clock(self, rnd):
        site = rnd.choice(SITES)
        for seconds in (rnd.choice([-3600, -20, -5, 5, 20, 3600]), 0):
            for name in self.machines([site]):
                self.clocks.set(name, seconds)
            self.fault(f"clock {site} --offset {seconds}s")
            self.note("machine_clock", machine=site, offset=seconds)
            if seconds and rnd.random() < 0.4:
                self.fault(f"restart {site}")
            time.sleep(rnd.choice([8, 15, 30]) if seconds else 0)

    def do_machine_clock(self, rnd):
        desk = "--json"  # The operator's machine goes by the last flag of its commands.
        name = rnd.choice(self.machines(["all"]) + [desk] * 4)
        offset = rnd.choice([-80000, -3600, -5, 5, 3600, 86400])
        target = name if "-" in name else f"etcd:{name}"
        for seconds in (offset, 0):
            self.clocks.set(name, seconds)
            if name in self.names.values():
                self.fault(f"clock {name} --offset {seconds}s")
            self.note("machine_clock", machine=name, offset=seconds)
            if seconds and name != desk and rnd.random() < 0.4:
                self.fault(f"restart {target}")
            time.sleep(rnd.choice([4, 10, 20]) if seconds else 0)

    def do_expiry(self, rnd):
        """A command whose clock is nearly a day behind issues certificates for one day."""
        names = rnd.choice([[rnd.choice(self.machines(["all"]))], self.machines([rnd.choice(SITES)]), self.machines(["all"])])
        self.clocks.set("--days=1", 5 - 86400)
        for name in names:
            self.command([f"{self.bin}/tidemark", "-c", self.lab_dir + "/tidemark.yaml", "certs", "issue", name, "--days=1"], 20)
        time.sleep(7)
        if rnd.random() < 0.6:  # An expired certificate is met only by a new connection.
            self.fault("restart " + self.target(rnd))
        time.sleep(rnd.choice([3, 10, 25]))
        self.command(["bin/tidemark", "-c", self.lab_dir + "/tidemark.yaml", "certs", "renew"], 60)

    def do_inner_cut(self, rnd):
        site, node = self.place(rnd)
        text = Path(self.lab_dir, "tidemark.yaml").read_text()
        listener = lambda name: re.search(rf"name: {name}\n(?:.*\n)*?.*(?:address|client): 127.0.0.1:(\d+)", text)[1]
        leader = next(s for s in self.servers() if s["leader"] and s["name"].startswith(node + "-"))
        server = re.search(r"port=(\d+)", leader["conninfo"])[1]
        cuts = [(server,), (server,), (listener(leader["name"]),), (listener(site),), (listener(f"{site}-c{rnd.randrange(2)}"),)]
        cut = rnd.choice(cuts + [(server, pwd.getpwnam("postgres").pw_uid)] * 2 * self.args.replicas)
        self.note("inner_cut", node=node, cut=cut)
        with contextlib.suppress(subprocess.CalledProcessError):  # The other fault of a pair may have made the same cut.
            self.network.cut("add", *cut)
            time.sleep(rnd.choice([3, 8, 15, 30]))
            self.network.cut("del", *cut)

    # ------------------------------------------------------------ Stories. No other fault or handoff runs beside one.

    def switch_to(self, site):
        """Gives whether the switchover was made. One that is refused, as for lag, is tried again."""
        for _ in range(6):
            if self.tm(f"switchover --to {site} -y --deadline 25s").rc == 0:
                return True
            time.sleep(2)
        return False

    def fail_over(self, site):
        """Gives whether the failover was made. It consents to a loss only after a refusal."""
        words = f"failover --to {site} -y --deadline 25s"
        return self.tm(words, site=site).rc == 0 or self.tm(words + " --accept-loss", site=site).rc == 0

    def expect_primary(self, site, promise, because):
        """Records whether every node of the site holds a lease within 15 s, as the promise requires."""
        end = now() + 15
        closed = self.nodes
        while closed and now() < end:
            closed = [n for n in closed if self.on_leader(site, n, "SELECT tidemark.current_epoch() > 0") != [["t"]]]
            time.sleep(0.3)
        self.note("primary", site=site, closed=closed, promise=promise, because=because)

    def answer_late(self, words, site, meanwhile):
        """Runs a command until it asks, calls meanwhile(), and only then says yes. Gives the exit code."""
        output = Path(self.dir, "question")
        began = now()
        with output.open("w") as f:
            argv = ["bin/tidemark", "-c", f"{self.lab_dir}/sites/{site}.yaml", *words.split()]
            p = subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=f, stderr=f)
        try:
            while "Go ahead" not in output.read_text() and p.poll() is None and now() < began + 40:
                time.sleep(0.2)
            asked = now()
            if "Go ahead" in output.read_text():
                meanwhile()
                p.communicate(b"y\n", timeout=100)
        except subprocess.TimeoutExpired:
            pass
        finally:
            p.kill()
        self.note("late", words=words, began=began, asked=asked, rc=p.wait(), output=output.read_text()[-2000:])
        print(f"{began - self.began:7.1f} tidemark {words}, with a late yes: exit {p.returncode}", file=sys.stderr)
        return p.returncode

    def do_late_switchover(self, rnd):
        old = self.primary
        new = other(old)
        if self.answer_late(f"switchover --to {new}", old, lambda: self.switch_to(new) and self.switch_to(old)) == 0:
            self.expect_primary(new, "H11", "a switchover exited with 0 after a late yes")

    def do_late_failover(self, rnd):
        def region_returns():
            self.recover()
            time.sleep(4)

        new = other(self.primary)
        self.fault(f"kill {self.primary}")
        self.fault(f"empty-disk server:{self.place(rnd, new)[1]}")
        if self.answer_late(f"failover --to {new} --accept-loss --deadline 25s", new, region_returns) == 0:
            self.expect_primary(new, "H11", "a failover exited with 0 after a late yes")

    def do_repeat(self, rnd):
        new = other(self.primary)
        self.fault(f"kill {self.primary}")
        if self.fail_over(new) and self.recover() and self.primary == new:
            self.fault("partition east west")
            time.sleep(rnd.choice([0, 3, 5]))
            self.tm("failover -y --accept-loss --deadline 25s")
            self.expect_primary(new, "H10", "a repeated failover must leave a primary that is well")

    def do_rebuild(self, rnd):
        standby = other(self.primary)
        self.fault(f"kill {standby} witness")
        if self.tm(f"rebuild -y --without {standby}", site=self.primary).rc == 0:
            time.sleep(3)
            self.fault(f"partition {self.primary}")
            self.fault(f"start {standby} witness")
            time.sleep(rnd.choice([8, 15]))
            self.tm(f"failover --to {standby} -y --deadline 20s", site=standby)
            time.sleep(4)

    def do_stale_etcd(self, rnd, unseen=False):
        old = self.primary
        if self.fault("snapshot-etcd").rc:
            return
        self.fault(f"partition {old}")
        cut = now()
        self.tm(f"failover --to {other(old)} -y --accept-loss --deadline 25s", site=other(old))
        # By then the old primary has given up the connections in which the lab's link holds the news of the failover.
        time.sleep(max(1, cut + rnd.choice([14, 14, 25]) - now()))
        self.list_handoffs()
        if unseen:  # The lab waits until every member answers, so each must reach the witness by then.
            steps = ("pause agent:all coordinator:all", "heal", "partition east west", "roll-back-etcd-unseen", "resume all")
        else:
            steps = (f"pause agent:{old} coordinator:{old}", "roll-back-etcd", "heal", "partition east west", f"resume {old}")
        for words in steps:
            self.fault(words)
        time.sleep(10)

    def do_handoff_disk(self, rnd):
        old = self.primary
        node = self.place(rnd, old)[1]
        disk = rnd.choice(["old-disk", "old-disk", "empty-disk"])
        self.fault(f"snapshot-disk server:{node}")
        time.sleep(2)
        if rnd.random() < 0.5:
            self.switch_to(other(old))
        else:
            self.fault(f"kill {old}")
            self.fail_over(other(old))
            if rnd.random() < 0.5:  # The disk is lost after the rejoin, and otherwise before it.
                self.recover()
        time.sleep(rnd.choice([0, 6]))
        self.fault(f"{disk} server:{node}")

    def do_second_loss(self, rnd):
        old = self.primary
        new = other(old)
        if rnd.random() < 0.5:
            made = self.switch_to(new)
        else:
            self.fault(f"kill {old}")
            made = self.fail_over(new)
        if made:
            self.fault(f"kill {new}")
            self.fault(f"start {old}")
            time.sleep(8)
            if self.fail_over(old):
                self.expect_primary(old, "H11", "a failover exited with 0")
            else:
                self.expect_primary(old, "L1", "the only intact cluster was refused a failover, with a quorum of etcd")

    def do_join(self, rnd):
        if self.joins == JOINS:
            return
        node = f"n{len(self.nodes) + self.joins}"
        self.joins += 1
        old = self.primary
        new = other(old)
        self.suspend_max_loss()
        if rnd.random() < 0.3:
            self.fault("add-node")
            return
        # The new node's standby is frozen as soon as it starts, which stands for a long first copy.
        adding = subprocess.Popen([f"{self.bin}/tidemark-lab", "--dir", self.lab_dir, "fault", "add-node", "--join-now"],
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while adding.poll() is None and not any(s["name"] == f"{new}-{node}-a" and s["agent_pid"] for s in self.servers()):
            time.sleep(0.02)
        self.fault(f"pause agent:{new}-{node}")
        time.sleep(8)
        member = self.on_leader(old, node, "SELECT tidemark.current_epoch() > 0") == [["t"]]
        written = member and self.on_leader(old, node, f"CREATE TABLE public.joined AS SELECT 'on-{node}' AS note; SELECT 1")
        time.sleep(6)
        adding.kill()
        adding.wait()
        self.note("region_lost", site=old)
        self.fault(f"kill {old}")
        self.fault(f"resume agent:{new}-{node}")
        if self.fail_over(new) and self.recover() and written:
            report = Path(self.dir, "lost.jsonl")
            self.note("joined", node=node, kept=bool(self.on_leader(self.primary, node, "TABLE public.joined")),
                      listed=report.exists() and f"on-{node}" in report.read_text())

    def do_retire(self, rnd, halfway=False):
        if self.joins == JOINS:
            return
        node = f"n{len(self.nodes) + self.joins}"
        self.joins += 1
        self.suspend_max_loss()
        if self.fault("add-node").rc or not self.recover():
            return
        self.on_leader(self.primary, node, "CREATE TABLE public.passing AS SELECT 1")
        if halfway:
            command = subprocess.Popen(["bin/tidemark", "-c", self.lab_dir + "/tidemark.yaml", "retire", "-y", "--node", node],
                                       stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            conn = Conn(self.leader(self.primary, node)["admin_conninfo"], 10)
            while command.poll() is None and conn.run("SELECT sealed_epoch > 0 FROM tidemark.state()") != [["t"]]:
                time.sleep(0.005)
            command.kill()
            command.wait()
        else:
            other_fault = self.spawn(rnd.choice([self.do_restart, self.do_kill, self.do_switchover, self.do_failover, self.do_cut]), random.Random(rnd.random()))
            time.sleep(rnd.uniform(0, 1.5))
            self.tm(f"retire -y --node {node}", rnd.choice([40, rnd.uniform(0.3, 2)]))
            other_fault.join()
        # The command may have been interrupted, and is safe to repeat.
        if self.recover(idle=() if halfway else {node}):
            done = any(self.tm(f"retire -y --node {node}").rc == 0 for _ in range(2))
            written = [site for site in SITES if self.on_leader(site, node, "INSERT INTO public.passing VALUES (2); SELECT 1")]
            self.note("retired", node=node, done=done, written=written)

    def do_half_retire(self, rnd: random.Random) -> None:
        self.do_retire(rnd, halfway=True)

    def operator_writes(self):
        """How many writes the members of etcd have been asked for by commands."""
        return sum(log.read_bytes().count(b"an operator asked to write") for log in Path(self.lab_dir, "log").glob("etcd-*.log"))

    def hand_on(self, by_failover):
        """Gives whether the other cluster has become the primary of a healthy lab."""
        heir = other(self.primary)
        if not by_failover:
            return self.switch_to(heir) and self.recover()
        self.fault(f"kill {self.primary}")
        return self.fail_over(heir) and self.recover()

    def do_frozen_step(self, rnd):
        verb, writes = rnd.choice([("switchover", 5), ("switchover", 5), ("failover", 5), ("failover", 5), ("rejoin", 1), ("rebuild", 3)])
        self.do_frozen_command(rnd, verb, rnd.randint(1, writes))

    def do_frozen_command(self, rnd, verb=None, step=0):
        old = self.primary
        new = other(old)
        verb = verb or rnd.choice(["switchover", "failover", "rejoin", "rebuild", "recopy"])
        words, seconds = {  # How long each takes, at most, to reach its last step.
            "switchover": (f"--to {new}", 2), "failover": (f"--to {new}", 8), "rebuild": ("", 10),
            "rejoin": (f"--lost-writes {self.dir}/frozen.jsonl", 2), "recopy": (f"--node {rnd.choice(self.nodes)}", 1)}[verb]
        if verb in ("failover", "rejoin"):
            self.fault(f"kill {old}")
        if verb == "rejoin":
            self.fail_over(new)
            self.fault("mend")
        if verb == "recopy":
            self.suspend_max_loss()
        if verb == "rebuild":
            self.fault("lose-etcd")
            time.sleep(3)
        argv = ["tidemark", verb, *words.split(), "-y"]
        written = self.operator_writes()
        began = now()
        command = subprocess.Popen(["bin/tidemark", "-c", self.lab_dir + "/tidemark.yaml", *argv[1:]],
                                   stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        try:
            time.sleep(0 if step else seconds * rnd.random() ** 2)
            while step and self.operator_writes() < written + step and command.poll() is None and now() < began + 60:
                time.sleep(0.001)
            after = now() - began
            command.send_signal(signal.SIGSTOP)
            time.sleep(3)
            moved_on = self.recover() and self.hand_on(by_failover=step and rnd.random() < 0.5)
            command.send_signal(signal.SIGCONT)
            with contextlib.suppress(subprocess.TimeoutExpired):
                command.wait(90)
        finally:
            command.kill()
        self.note("command", argv=argv, began=began, rc=command.wait(), err=command.stdout.read()[-2000:], out=[], frozen_after=after, frozen_at_write=step)
        print(f"{began - self.began:7.1f} {' '.join(argv)}, frozen after {after:.2f} s: exit {command.returncode}", file=sys.stderr)
        if moved_on and verb not in ("switchover", "rebuild"):  # Those two may rightly begin their work only now.
            self.expect_primary(self.primary, "H10", f"a {verb} that wakes late must leave a primary that is well")

    def leader(self, site: str, node: str) -> dict:
        return next(s for s in self.servers() if s["leader"] and s["cluster"] == site and s["node"] == node)

    def window(self, promise: str, nodes: list[str], writable: bool, after: float, seconds: float) -> None:
        """Lets a fault take effect. Then marks a span in which these nodes must acknowledge some write, or must acknowledge none."""
        time.sleep(after)
        began = now()
        time.sleep(seconds)
        self.note("window", promise=promise, nodes=nodes, writable=writable, began=began)

    def configure(self, server: dict, change: str) -> bool:
        """Gives whether an ALTER SYSTEM was made. It goes through template1, since the enrolled database may refuse a session."""
        try:
            conn = Conn(server["admin_conninfo"] + " dbname=template1", 20)
            conn.run(f"ALTER SYSTEM {change}")
            conn.run("SELECT pg_reload_conf()")
            return True
        except Failed as e:
            self.errors.append(f"could not {change} on {server['name']}: {e}")
            return False

    def do_frozen_machine(self, rnd: random.Random) -> None:
        old = self.primary
        server = self.leader(old, rnd.choice(self.nodes))["name"]
        place = rnd.choice([server, old])
        self.fault(f"pause {place}")
        frozen = now()
        self.fault(f"partition {old}")
        made = self.fail_over(other(old))
        time.sleep(2)
        # The span is less than the pause, so that no clock of the server runs backwards.
        lost = self.fault(f"lose-time server:{server} --span {now() - frozen:.2f}s").rc == 0
        waking = now()
        self.fault(f"resume {place}")
        time.sleep(8)
        if made and lost:
            self.note("woken", server=server, began=waking)
        self.fault(f"clock server:{server} --offset 0s")

    def do_last_commit(self, rnd: random.Random, with_etcd: bool = False) -> None:
        node = rnd.choice(self.nodes)
        server = self.leader(self.primary, node)
        if with_etcd and self.fault("snapshot-etcd").rc:
            return
        # The lease outlasts the cut by some seconds, in which neither etcd nor the standby hears of a commit.
        # On a busy machine the snapshot can take longer than that, and the scene is then set again.
        last = {}
        for attempt in range(4):
            if attempt and not self.recover():
                return
            self.fault(f"partition {self.primary}")
            if self.fault(f"snapshot-disk server:{server['name']}").rc:
                return
            with contextlib.suppress(Failed):
                last = self.transact({node: Conn(server["conninfo"], 8)}, rnd)
            if last.get("outcome") == "acked":
                break
        self.fault(f"cut-power server:{server['name']}")
        if last.get("outcome") == "acked":
            self.note("last_commit", node=node, key=last["parts"][0]["key"])
        if with_etcd:
            self.fault("roll-back-etcd")
        self.fault(f"old-disk server:{server['name']}")
        self.fault("heal")
        if with_etcd:
            self.tm("rebuild -y", 60)
        time.sleep(8)  # A server that is wrongly admitted takes writes now.

    def do_last_commit_etcd(self, rnd: random.Random) -> None:
        self.do_last_commit(rnd, with_etcd=True)

    def do_lost_partner(self, rnd: random.Random) -> None:
        node = rnd.choice(self.nodes)
        rows = self.on_leader(self.primary, node, "SELECT partner FROM tidemark.hearing()", "admin_conninfo")
        partner = rows and rows[0][0]
        self.note("partner", node=node, name=partner)
        # A node with a replica has no partner, and must do as well without its replica's agent.
        target = f"{'agent' if partner in self.names.values() else 'coordinator'}:{partner}" if partner else f"replica:agent:{self.primary}-{node}"
        if self.fault(f"{rnd.choice(['kill', 'pause'])} {target}").rc == 0:
            self.window("L5", self.nodes, True, 7, 8)
            if rnd.random() < 0.5:
                self.fault(f"empty-disk {target}")

    def do_forgetful_member(self, rnd: random.Random) -> None:
        behind, forgetful, knowing = (f"etcd:{site}" for site in rnd.sample([*SITES, "witness"], 3))
        self.fault(f"kill {behind}")
        if self.fault(f"snapshot-disk {forgetful}").rc:
            return
        saved = max(self.markers)
        end = now() + 30
        while max(self.markers) < saved + 50 and now() < end:
            time.sleep(0.2)
        confirmed = max(self.markers) >= saved + 50
        self.fault(f"kill {knowing} {forgetful}")
        self.fault(f"old-disk {forgetful}")
        self.fault(f"start {behind}")
        if confirmed:  # The two that are up must form no quorum, so every lease runs out.
            self.window("L16", self.nodes, False, 7, 8)

    def do_unseen_etcd(self, rnd: random.Random) -> None:
        if self.fault("snapshot-etcd").rc == 0:
            time.sleep(rnd.choice([0, 2, 8]))
            self.fault("roll-back-etcd-unseen")
            time.sleep(10)
            self.tm("rebuild -y")  # The runbook asks for it, whatever status says.

    def do_unseen_failover(self, rnd: random.Random) -> None:
        self.do_stale_etcd(rnd, unseen=True)

    def try_stray(self, server: dict, because: str) -> None:
        """Sends a write that calls nothing of Tidemark's, to a server that must refuse it."""
        for _ in range(5):
            time.sleep(1)
            error = None
            try:
                Conn(server["conninfo"], 10).run(f"BEGIN READ WRITE; INSERT INTO {schema(server['node'])}.strays VALUES ('{because}'); COMMIT")
            except Failed as e:
                error = str(e)
            self.note("stray", server=server["name"], because=because, error=error)

    def do_no_fsync(self, rnd: random.Random) -> None:
        server = self.leader(self.primary, rnd.choice(self.nodes))
        if self.configure(server, "SET fsync = off"):
            self.window("F11", [server["node"]], False, 2, 3)
            self.try_stray(server, "fsync is off")
            self.configure(server, "RESET fsync")

    def do_no_library(self, rnd: random.Random) -> None:
        server = self.leader(self.primary, rnd.choice(self.nodes))
        if self.configure(server, "SET shared_preload_libraries = plpgsql"):
            # Without the library PostgreSQL cannot recover from a crash, so the server is shut down cleanly.
            lock = Path(self.lab_dir, "servers", server["name"], "postmaster.pid")
            os.kill(int(lock.read_text().split()[0]), signal.SIGINT)
            end = now() + 60
            while lock.exists() and now() < end:
                time.sleep(0.2)
            self.fault(f"restart server:{server['name']}")
            self.try_stray(server, "the library is missing")
            self.configure(server, "RESET shared_preload_libraries")
            self.fault(f"restart server:{server['name']}")

    def foretell(self, site: str, planted: bool) -> None:
        """Gives status 20 s to see or to drop the objection. Then it runs a dry run and a failover, both with no consent."""
        end = now() + 20
        while True:
            status = (self.tm("status", 20, quiet=True, site=site).out or [{}])[0]
            codes = [objection["code"] for objection in status.get("objections") or []]
            if ("fsync_off" in codes) == planted and "unseen" not in codes or now() > end:
                break
            time.sleep(0.5)
        words = f"failover --to {site} -y --deadline 60s"
        dry = self.tm(words + " --dry-run", site=site)
        self.note("foretold", planted=planted, ready=status.get("failover_ready"), codes=codes, dry=dry.rc, real=self.tm(words, site=site).rc)

    def do_foretold(self, rnd: random.Random) -> None:
        new = other(self.primary)
        server = self.leader(new, rnd.choice(self.nodes))
        if self.configure(server, "SET fsync = off"):
            self.fault(f"kill {self.primary}")
            self.foretell(new, planted=True)
            self.configure(server, "RESET fsync")
            self.foretell(new, planted=False)

    def await_progress(self, promise: str, of: str, because: str) -> int:
        """Waits until the "points" or the "secured" watermark are 2 s past this moment, and records how far they came."""
        latest: Callable[[], int] = lambda: self.markers[max(self.markers)]["u"] if of == "points" else int(self.status.get("secured") or 0)
        began = now()
        goal = int((time.time() + 2) * 1e6)
        while latest() < goal and now() < began + PATIENCE:
            time.sleep(0.1)
        reached = latest()
        self.note("progress", promise=promise, of=of, because=because, began=began, goal=goal, reached=reached)
        return reached

    def await_archive(self) -> None:
        """Waits until the archive has a point from after the last round, so that every node has a base snapshot."""
        point = max(self.markers)
        end = now() + 90
        while self.status.get("archived_point", 0) < point:
            if now() > end:
                raise CannotJudge(f"point {point} was not archived within 90 s")
            time.sleep(0.5)

    def do_dead_machine(self, rnd: random.Random) -> None:
        new = other(self.primary)
        node = rnd.choice(self.nodes)
        dead = self.leader(new, node)["name"]
        self.await_archive()
        self.fault(f"{rnd.choice(['kill', 'pause'])} {dead}")  # A frozen machine sends no reset, like one without power.
        secured = self.await_progress("H17", "secured", f"{dead} is dead")
        self.fault(f"kill {self.primary} {dead}")
        if self.args.replicas:
            self.fault(f"promote {self.replica(new, node)['name']}")
        self.fault(f"empty-disk {dead}")
        end = now() + 60
        while (done := self.tm(f"failover --to {new} -y --deadline 60s", site=new)).rc and now() < end:
            time.sleep(2)
        self.note("dead_machine", server=dead, secured=secured, rc=done.rc, err=done.err, point=(done.out or [{}])[0].get("point"))

    def do_dead_leader(self, rnd: random.Random) -> None:
        self.do_dead_machine(rnd)

    def replica(self, site: str, node: str) -> dict:
        return next(s for s in self.servers() if not s["leader"] and s["cluster"] == site and s["node"] == node)

    def do_stale_replica(self, rnd: random.Random) -> None:
        site = other(self.primary)
        node = rnd.choice(self.nodes)
        stale = self.replica(site, node)
        self.fault(f"{rnd.choice(['kill', 'pause'])} {stale['name']}")
        self.await_progress("L12", "points", f"{stale['name']} is away")
        self.fault(f"kill {site}-{node}")
        point = max(self.markers)
        self.fault(f"start {stale['name']}")
        promotion = self.spawn(self.fault, f"promote {stale['name']}")
        self.read_as_leader(stale, point, "S17")
        promotion.join()
        self.await_progress("L12", "points", f"{stale['name']} was promoted, and has no replica")

    def do_planned_move(self, rnd: random.Random) -> None:
        node = rnd.choice(self.nodes)
        place = f"{self.primary}-{node}"
        self.moved.add(place)
        if self.fault(f"move-leader {place} --how planned").rc == 0:
            time.sleep(LEASE / 2)
            # The log now has a lease that was handed back, which must not shorten the wait for the next one.
            self.fault(f"move-leader {place} --how pause")

    def do_spent_lease(self, rnd: random.Random) -> None:
        new = other(self.primary)
        self.await_archive()
        self.fault(f"{rnd.choice(['kill', 'partition'])} {self.primary}")
        time.sleep(2 * LEASE)
        done = self.tm(f"failover --to {new} -y --deadline 25s", site=new)
        self.note("spent_lease", rc=done.rc, err=done.err, took=now() - done.began)

    def do_renewed_lease(self, rnd: random.Random) -> None:
        old = self.primary
        self.harm(f"partition {old}", "heal", rnd.choice([4, 5, 8]))
        time.sleep(rnd.choice([0.5, 1.5, 3]))
        self.fault(f"partition {old}")
        self.tm(f"failover --to {other(old)} -y --accept-loss --deadline 25s", site=other(old))
        time.sleep(LEASE)

    def do_paused_client(self, rnd: random.Random) -> None:
        for step in rnd.sample(STEPS, len(STEPS)):
            with contextlib.suppress(Failed):
                conns = {node: Conn(self.leader(self.primary, node)["conninfo"], 10) for node in rnd.sample(self.nodes, 2)}
                self.transact(conns, rnd, pause=(step, lambda: self.await_progress("S15", "points", f"a client pauses at the step '{step}'")))

    def expect(self, promise: str, that: str, ask: Callable[[], object], want: object = True, patience: float = 0) -> bool:
        """Records an answer beside the one that the promise requires. With patience, it first asks again until they agree."""
        end = now() + patience
        while (got := ask()) != want and now() < end:
            time.sleep(0.3)
        self.note("answer", promise=promise, that=that, got=got, want=want)
        return got == want

    @contextlib.contextmanager
    def configured(self, lines: str, below: str = "deployment: lab") -> Iterator[None]:
        """Meanwhile every copy of the configuration has these lines."""
        def replace(old: str, new: str) -> None:
            for path in (Path(self.lab_dir, "tidemark.yaml"), *Path(self.lab_dir, "sites").glob("*.yaml")):
                draft = path.with_suffix(".draft")
                draft.write_text(path.read_text().replace(f"\n{old}\n", f"\n{new}\n", 1))
                draft.rename(path)

        replace(below, f"{below}\n{lines}")
        yield
        replace(f"{below}\n{lines}", below)

    def do_bounded_loss(self, rnd: random.Random) -> None:
        def bound(change: str) -> None:
            sql = f"SET tidemark.max_loss = off; ALTER DATABASE postgres {change}; SELECT 1"
            for node in self.nodes:
                self.expect("L1", f"{node} takes {change}", lambda: bool(self.on_leader(self.primary, node, sql, "admin_conninfo")), patience=PATIENCE)

        def reply(site: str) -> str:
            node = rnd.choice(self.nodes)
            w = self.on_leader(site, node, lambda conn: self.transact({node: conn}, rnd)) or dict(error="none")
            return w["error"][:5] if "error" in w else "TM002" if w.get("unprotected") else f"within {w.get('max_loss')} s"

        old = self.primary
        new = other(old)
        bound("SET tidemark.max_loss = '5s'")
        self.bounded = True
        self.await_progress("M2", "points", "the databases have a bound")
        self.fault("partition east west")
        self.window("M2", self.nodes, False, 5.5, 2)
        self.expect("M4", "the reply behind a cut link", lambda: reply(old), "TM001", PATIENCE)
        self.fault(f"kill {old}")
        if self.fail_over(new):
            self.expect("M5", "a new primary's reply", lambda: reply(new), "TM001", PATIENCE)
            self.tm("max-loss suspend -y --reason outside", site=new)
            self.expect("M5", "the reply in a suspension", lambda: reply(new), "TM002", PATIENCE)
            self.expect("M5", "the suspension is listed", lambda: any(s["in_force"] for s in self.tm("max-loss", site=new).out))
        if self.recover():
            self.expect("M5", "the suspension ends by itself", lambda: not any(s["in_force"] for s in self.tm("max-loss", quiet=True).out), patience=60)
            self.expect("M2", "the reply after the rejoin", lambda: reply(self.primary), "within 5 s", PATIENCE)
            bound("RESET tidemark.max_loss")
            self.await_progress("M2", "points", "the bound has been lifted")
        self.bounded = False

    @contextlib.contextmanager
    def automatic_failover(self) -> Iterator[None]:
        """With its default limits."""
        enabled = lambda: bool((self.status.get("automatic_failover") or {}).get("enabled"))
        self.await_archive()
        with self.configured("failover: {automatic: true}"):
            self.expect("R3", "it is turned on without a restart", enabled, True, PATIENCE)
            self.await_ready()
            yield
        self.expect("R4", "it is turned off without a restart", enabled, False, PATIENCE)
        self.list_handoffs()

    def await_ready(self) -> None:
        since = now()
        self.expect("R1", "a healthy fleet is ready for a failover",
                    lambda: (s := self.status)["began"] > since and (s.get("failover_ready") or s.get("objections")), patience=60)

    def do_automatic(self, rnd: random.Random) -> None:
        old = self.primary
        how = rnd.choice(["kill", "partition", "pause"])
        is_open = lambda: all(self.on_leader(other(old), n, "SELECT tidemark.current_epoch() > 0") == [["t"]] for n in self.nodes)
        with self.automatic_failover():
            self.fault(f"{how} {old}")
            lost = now()
            self.expect("R3", f"the standby opens by itself after '{how} {old}'", lambda: is_open() or self.status.get("automatic_failover"), patience=7 + PATIENCE)
            self.note("takeover", site=old, took=now() - lost)
            self.fault(f"partition {old}")  # It returns, and at first hears of nothing.
            self.harm(f"{'start' if how == 'kill' else 'resume'} {old}", "heal", 3)

    def do_false_alarms(self, rnd: random.Random) -> None:
        old = self.primary
        new = other(old)
        renewing = [["partition east west"], ["kill witness"], [f"partition {new}"], [f"pause coordinator:{new}"], [f"pause server:{new}"],
                    [f"kill {old}-n0", "partition east west"]]
        silent = [[f"kill agent:{old} coordinator:{old} etcd:{old}"], ["pause etcd:all"], ["kill witness", "partition east west"]]
        with self.automatic_failover():
            for scene in rnd.sample(renewing, 2) + rnd.sample(silent, 1):
                for words in scene:
                    self.fault(words)
                time.sleep(11)
                if not self.recover():
                    break
                self.expect("R4", f"the primary after {scene}", lambda: self.primary, old)

    def do_ready(self, rnd: random.Random) -> None:
        old = self.primary
        new = other(old)
        self.await_ready()
        self.fault(rnd.choice(["heal", "partition east west", f"kill coordinator:{new}-c0", f"kill agent:{old}-n0", f"kill etcd:{old}",
                               f"restart {new}", f"kill {new}-n1-a", f"pause server:{new}-n1-a", f"drop-slot leader:server:{old}-n0"]))
        time.sleep(8)
        status = (self.tm("status", 20, quiet=True, site=new).out or [{}])[0]
        self.note("readiness", ready=status.get("failover_ready"), objections=status.get("objections"))
        if status.get("failover_ready"):
            self.fault(f"kill {old}")
            self.expect("R1", "the exit code of a failover that was ready", lambda: self.tm(f"failover --to {new} -y", site=new).rc, 0)

    def do_hooks(self, rnd: random.Random) -> None:
        old = self.primary
        new = other(old)
        log = Path(self.dir, "hooks.log")
        runs = lambda name: [line.split()[1:] for line in log.read_text().splitlines() if line.startswith(name + " ")]
        warned = lambda: any(w["code"] == "hook_failed" for w in self.status.get("warnings") or [])

        def behave(**endings: str) -> None:
            log.write_text("")
            for name in ("before_seal", "after_open", "fence"):
                draft = Path(self.dir, "draft")
                draft.write_text(f"echo {name} $TIDEMARK_FROM $TIDEMARK_TO $TIDEMARK_EPOCH $TIDEMARK_FENCE >> {log}; {endings.get(name, 'true')}")
                draft.rename(Path(self.dir, name))

        def switch_until_hook() -> None:
            for _ in range(10):
                done = self.tm(f"switchover --to {new} -y --deadline 25s")
                if runs("before_seal") or done.rc == 0:
                    break
                time.sleep(2)
            self.expect("R5", "a switchover fails for its before_seal, and says so", lambda: done.rc != 0 and "before_seal" in done.err + str(done.out))

        behave(before_seal=rnd.choice(["sleep 20", "sleep 5; false"]), fence="false")
        with self.configured("hooks: {timeout: 6s, " + ", ".join(f"{n}: sh {self.dir}/{n}" for n in ("before_seal", "after_open", "fence")) + "}"):
            command = self.spawn(switch_until_hook)
            while command.is_alive() and not runs("before_seal"):
                time.sleep(0.05)
            self.window("R5", self.nodes, True, 0.3, 4.5)
            command.join()
            self.expect_primary(old, "R5", "before_seal has failed")
            told = lambda name, to: lambda: [old, to, str(self.status.get("epoch"))] in runs(name) or runs(name)
            self.expect("R6", "after_open is told of the abort", told("after_open", old), patience=PATIENCE)
            behave(after_open="false", fence="false")
            if self.recover() and self.expect("R6", "a switchover stands though after_open fails", lambda: self.switch_to(new)):
                self.expect("R5", "before_seal is told of the new epoch", told("before_seal", new), patience=PATIENCE)
                self.expect("R6", "status warns of the hook", warned, True, PATIENCE)
                behave(fence="false")
                self.expect("R6", "after_open is run again", told("after_open", new), patience=PATIENCE)
                self.expect("R6", "status warns of the hook", warned, False, PATIENCE)
            if self.recover():
                heir = other(self.primary)
                self.fault(f"kill {self.primary} witness")
                self.expect("R7", "the exit code of a forced failover whose fence fails", lambda: self.tm(f"failover --to {heir} -y --force", site=heir).rc, 4)
                self.expect("R7", "what the hook was to fence", lambda: sorted({run[-1] for run in runs("fence")}), [self.primary])

    def do_paused(self, rnd: random.Random) -> None:
        def read_plainly(node: str) -> bool | str:
            server = self.leader(new, node)
            try:
                self.note("read", source="paused", server=server["name"], point=point, **read_node(Conn(server["conninfo"], 15), node, heavy=True))
                return True
            except Failed as e:
                return str(e)

        new = other(self.primary)
        self.await_archive()
        if not self.expect("R9", "the exit code of pause", lambda: self.tm("pause -y").rc, 0, PATIENCE):
            return
        point = self.tm("pause -y").out[0]["point"]
        for words in ("heal", "restart " + rnd.choice([new, f"agent:{new}", f"server:{new}", "coordinator:all"])):
            self.fault(words)
            self.await_progress("R9", "secured", "the standby is paused")
            for node in self.nodes:
                self.expect("R9", f"the paused {node} can be read", lambda: read_plainly(node), patience=PATIENCE)
        self.expect("R10", "the exit code of a switchover in a pause", lambda: self.tm(f"switchover --to {new} -y --deadline 25s").rc, 4)
        self.expect("R9", "the newest sync point in a pause", lambda: max(self.markers), point, PATIENCE)
        if rnd.random() < 0.5:
            self.tm("resume")
            self.await_progress("R10", "points", "the standby has been resumed")
        else:
            self.fault(f"kill {self.primary}")
            self.expect("R10", "the exit code of a failover in a pause", lambda: self.tm(f"failover --to {new} -y", site=new).rc, 0)

    def read_as_leader(self, server: dict, point: int, promise: str) -> int:
        """Reads a server plainly from the moment it leads. Each answer must hold the point. Gives how many it got."""
        answers = 0
        end = now() + 30
        while answers < 5 and now() < end:
            time.sleep(0.02)
            with contextlib.suppress(Failed):
                conn = Conn(server["conninfo"], 10)
                if conn.run("SELECT pg_is_in_recovery()") == [["f"]]:
                    self.note("plain", server=server["name"], published=point, promise=promise, **read_node(conn, server["node"]))
                    answers += 1
        return answers

    def do_old_standby(self, rnd: random.Random) -> None:
        server = self.leader(other(self.primary), rnd.choice(self.nodes))
        name = server["name"]
        if self.fault(f"snapshot-disk server:{name}").rc:
            return
        for how in ("start", "old-disk"):
            self.await_progress("S17", "points", f"{name} is well")
            self.fault(f"kill {name}")
            point = max(self.markers)
            starting = self.spawn(self.harm, f"{how} server:{name}", f"start {name}", rnd.choice([0, 3]))
            self.expect("S17", f"{name} answers after '{how}'", lambda: self.read_as_leader(server, point, "S17") > 0)
            starting.join()

    def do_merging(self, rnd: random.Random) -> None:
        def spans(node: str) -> list[tuple[int, int]]:
            names = [p.name for p in Path(self.lab_dir, "archive").glob(f"*/nodes/{node}/merged/segments-*/*")]
            return [(int(m[2]), int(m[1])) for name in names if (m := re.fullmatch(r"\d+-\d+-(\d+)-(\d+)", name)) and int(m[1]) > began]

        agents = f"agent:{other(self.primary)}"
        self.await_archive()
        began = self.markers[max(self.markers)]["u"]
        with self.configured("  every: 200ms\n  merge_after: 1s", "archive:"):
            for _ in range(3):
                self.fault(f"restart {agents}")
                time.sleep(rnd.uniform(2, 5))
            self.expect("A10", "every node has merged its segments", lambda: all(map(spans, self.nodes)), patience=90)
        self.merged += [span for node in self.nodes for span in spans(node)]
        self.fault(f"restart {agents}")

    def do_lost_migration(self, rnd: random.Random) -> None:
        old = self.primary
        node = rnd.choice(self.nodes)
        column = f"lost_{rnd.randrange(10**6)}"
        self.migrating = False  # A shard that moves reaches beyond its schema.
        self.await_archive()
        self.fault("partition east west")
        altered = self.on_leader(old, node, f"ALTER TABLE {schema(node)}.settings ADD {column} int DEFAULT 1; SELECT 1")
        time.sleep(1)
        self.fault(f"kill {old}")
        if self.fail_over(other(old)) and self.recover() and altered:
            self.note("lost_migration", node=node)
            self.expect("H6", "the report has the lost statement", lambda: column in Path(self.dir, "lost.jsonl").read_text())
            ask = lambda: Conn(self.leader(old, node)["admin_conninfo"], 20).run(f"SELECT count(*) FROM pg_attribute WHERE attname = '{column}'")
            self.expect("H6", "how often the lost column is on the rejoined node", lambda: ask()[0][0], "0")

    # ------------------------------------------------------------ Requests that are made before a round, and looked for after it

    def leave_early(self, kind, key):
        """Commits a row on two nodes by hand, and leaves the last step to the agents."""
        home, away = self.rnd.sample(self.nodes, 2)
        leaders = {s["node"]: s["conninfo"] for s in self.servers() if s["leader"] and s["cluster"] == self.primary}
        gid = f"tidemark:{home}:half-{key}"
        acked = None
        state = None
        prepare = f"PREPARE TRANSACTION '{gid}'; SELECT tidemark.ticket()"
        try:
            conns = {node: Conn(leaders[node] + f" user=teller_{node}" * (kind == "logins"), 10) for node in (home, away)}
            used = None
            if kind == "used-ticket":
                used = conns[away].run(f"BEGIN; INSERT INTO {schema(away)}.payments VALUES ({key}); {prepare}")[0][0]
                ts = conns[home].run(f"BEGIN; SELECT tidemark.decide('{gid}', '{used}'); COMMIT; SELECT tidemark.last_commit_ts()")[-1][0]
                conns[away].run(f"COMMIT PREPARED '{gid}@{ts}'")
            stale = {node: conn.run(f"SELECT tidemark.clock(); BEGIN; INSERT INTO {schema(node)}.halves VALUES ({key})")[0][0]
                     for node, conn in conns.items()}
            ticket = conns[away].run(prepare)[0][0]
            damaged = ticket[:-3] + "01"[ticket[-3] == "0"] + ticket[-2:]
            given = {"stale-clock": stale[away], "damaged-ticket": damaged, "used-ticket": used}.get(kind, ticket)
            acked = conns[home].run(f"""SELECT tidemark.decide('{gid}', '{given}');
                                        COMMIT; SELECT tidemark.last_commit_ts(), tidemark.current_epoch()""")[-1]
        except Failed as e:
            state = e.state
        self.note("halves", kind=kind, key=key, nodes=[home, away], state=state, acked=acked and [int(v or 0) for v in acked])

    def retry_payment(self, node, key):
        """A payment commits on one connection, and is tried again on another, which has an earlier commit of its own."""
        pay = lambda conn, key: conn.run(f"CALL {schema(node)}.pay({key})") + conn.run("SELECT tidemark.last_commit_ts()")

        def retry(conn):
            pay(conn, key)
            paid = self.on_leader(self.primary, node, lambda first: pay(first, key + 1))
            told = pay(conn, key + 1)
            if paid and paid[0][0]:
                self.note("retry", node=node, paid=int(paid[0][0]), told=told[0][0] and int(told[0][0]))
        self.on_leader(self.primary, node, retry)

    def rewrite_bulk(self, node: str) -> None:
        """Changes every row of a table in one transaction, and reads the standby's table plainly until that has arrived."""
        bulk = f"{schema(node)}.bulk"
        written = self.on_leader(self.primary, node, f"""INSERT INTO {bulk} SELECT i, 1, repeat(md5(i::text), 5) FROM generate_series(1, {BULK_ROWS}) i
            ON CONFLICT (id) DO UPDATE SET pass = bulk.pass + 1; SELECT pass FROM {bulk} WHERE id = 1""")
        server = self.leader(other(self.primary), node)
        end = now() + 5
        with contextlib.suppress(Failed):
            conn = Conn(server["conninfo"], 10)
            while written and now() < end:
                rows, lowest, highest = conn.run(f"SELECT count(*), min(pass), max(pass) FROM {bulk}")[0]
                self.note("bulk", server=server["name"], rows=int(rows), lowest=lowest, highest=highest)
                if lowest == written[0][0]:
                    return
                time.sleep(0.01)

    def chores(self):
        key = int(now() * 1000) * 10
        if "new-key" in self.kinds and (not self.old_keys or key // 10 % 2):
            self.old_keys = set(objects.keys_in(Path(self.lab_dir, "tls/operator.pem")))
            self.expect("E3", "the exit code of a rotation", lambda: self.tm("certs new-key", quiet=True).rc, 0)
        if "bulk" in self.kinds:
            self.rewrite_bulk(self.rnd.choice(self.nodes))
        for i, kind in enumerate(("logins", *BAD_TICKETS), 2):
            if kind in self.kinds and len(self.nodes) > 1:
                self.leave_early(kind, key + i)
        if "call" in self.kinds:
            self.retry_payment(self.rnd.choice(self.nodes), key)
        odd = sorted(self.kinds & set(ODD))
        if odd:
            kind = self.rnd.choice(odd)
            steps = [f"CREATE SCHEMA odd_{key}; SET search_path = odd_{key}", *ODD[kind]]
            taken = self.on_leader(self.primary, self.rnd.choice(self.nodes), lambda conn: [conn.run(step) for step in steps])
            self.note("odd", kind=kind, taken=bool(taken))
        done = "COMMIT; SELECT tidemark.last_commit_ts(), tidemark.current_epoch()"
        for node in self.nodes:
            s = schema(node)
            start = int(now() * 1000) * 10**4  # Far above every earlier id, and above the gap that a failover leaves.
            if "sequence" in self.kinds:
                self.on_leader(self.primary, node, f"""INSERT INTO {s}.orders SELECT generate_series({start - 50}, {start - 1});
                                                       ALTER TABLE {s}.orders ALTER id SET START WITH {start} RESTART""")
            if "password" in self.kinds:
                verifier = f"md5{start:032}"
                rows = self.on_leader(self.primary, node, f"BEGIN; ALTER ROLE clerk PASSWORD '{verifier}'; {done}", "admin_conninfo")
                self.note("password", node=node, value=verifier, acked=rows and [int(v or 0) for v in rows[0]])
            if "explain" in self.kinds:
                rows = self.on_leader(self.primary, node, f"BEGIN READ ONLY; EXPLAIN ANALYZE CREATE TABLE {s}.made_{start} AS SELECT 1; {done}")
                self.note("table", node=node, value=f"made_{start}", acked=rows and [int(v or 0) for v in rows[-1]])

    def look(self):
        for node in self.nodes:
            self.on_leader(self.primary, node, lambda conn: self.transact({node: conn}, random.Random(self.args.seed), likely=False))
            with self.tickets:
                sequences = self.on_leader(self.primary, node, lambda conn: read_sequences(conn, node))
            for sequence in sequences or []:
                self.note("sequence", where=self.primary, **sequence)
            rows = self.on_leader(self.primary, node, f"""SELECT tidemark.current_epoch(), rolpassword,
                (SELECT string_agg(relname, ' ') FROM pg_class WHERE relname ~ '^made_'),
                (SELECT string_agg(id::text, ' ') FROM {schema(node)}.halves) FROM pg_authid WHERE rolname = 'clerk'""", "admin_conninfo")
            if rows and rows[0][0]:
                epoch, password, tables, halves = rows[0]
                self.note("catalog", node=node, epoch=int(epoch), password=password, tables=(tables or "").split(),
                          halves=[int(key) for key in (halves or "").split()])

    # ------------------------------------------------------------ The operator, who follows the runbooks

    def rejoin(self, standby):
        report = self.dir + "/lost.jsonl"
        rnd = random.Random(self.args.seed + self.status["epoch"])
        target = rnd.choice([standby, f"agent:{standby}", f"server:{self.place(rnd, standby)[1]}", self.target(rnd)])
        meddler = self.spawn(lambda: rnd.random() < 0.4 and "restart" in self.kinds and self.harm("heal", "restart " + target, rnd.uniform(0, 2)))
        for consent in ("", "--discard-unreported"):
            done = self.tm(f"rejoin -y --deadline 60s --lost-writes {report} {consent}")
            if "unreported_writes" not in done.err:
                break
        meddler.join()
        if done.rc == 0 and os.path.exists(report):
            with open(report) as f:
                lines = [dict(node=x["node"], ts=int(x["timestamp"]), folded=x.get("folded", False),
                              versions=[int(c["after"]["last"]) for c in x["changes"] if c.get("table") in ("registry", "coins") and c["op"] == "update" and
                                        c["schema"] != "moving" and c.get("after", {}).get("last")],
                              **{t: [int(c["after"]["key"]) for c in x["changes"] if c.get("table") == t and c.get("after", {}).get("key")]
                                 for t in ("log", "hot", "moves", "notes")}) for x in map(json.loads, f)]
            self.note("report", standby=standby, epoch=self.status["epoch"], lines=lines, discarded=bool(consent), recopied=done.out[0].get("recopied", {}))

    def leaders_alone(self):
        sql = """SELECT 1 WHERE NOT pg_is_in_recovery() AND NOT EXISTS
                 (SELECT FROM pg_stat_replication WHERE sync_state = 'quorum' AND state = 'streaming')"""
        ask = lambda port: subprocess.run(["psql", "-XAtc", sql, f"host=127.0.0.1 port={port} user=postgres"], capture_output=True)
        return [name for port, name in self.names.items() if port not in self.poolers and ask(port).stdout]

    def replace_replicas(self) -> bool:
        """A failover tool's job: a leader that has no replica for 10 s gets new ones, also in place of a deposed leader. Gives whether any did."""
        end = now() + 10
        while (alone := self.args.replicas and self.leaders_alone()) and now() < end:
            time.sleep(0.5)
        if alone:
            self.fault("empty-disk " + " ".join(sorted({f"replica:server:{name[:-2]}" for name in alone})))
        return bool(alone)

    def recover(self, patience=100, idle=()):
        """Heals the lab, and does what status says until a fresh point is published and every node but the idle ones takes writes."""
        ended = [p for ps in self.lab("ps --json", quiet=True).out for p in ps["processes"] if p["state"] == "crashed"]
        # A process may refuse to start with a certificate that has expired, and say so.
        expired = lambda p: re.search(r"(?m)^error: .*certificate has expired.*\n.*\n\Z", Path(p["log"]).read_text(errors="replace"))
        self.note("crashed", processes=[p["id"] for p in ended if not ("expiry" in self.kinds and expired(p))], ended=True)
        self.fault("mend")
        began = acted = now()
        while now() < began + patience:
            time.sleep(0.5)
            s = self.status
            waited = now() - acted
            if s.get("began", 0) < acted:
                continue
            self.list_handoffs()
            causes = s.get("holding_back") or []
            primary = s.get("primary")
            codes = {c["code"] for c in causes}
            asks_for_rejoin = any("tidemark rejoin" in c.get("hint", "") and c["code"] == "refused" for c in causes)
            gone = [c for c in causes if c["code"] in ("old_disk", "not_enrolled", "forked", "deposed") and (c["server"].startswith(primary) or c["code"] == "forked")]
            if s["verdict"] in ("healthy", "degraded") and int(s["marker"]["u"]) > (acted + time.time() - now()) * 1e6 and all(n["writable"] or n["name"] in idle for n in s["nodes"]):
                self.primary = primary
                self.note("recovered", ok=True, took=now() - began)
                return True
            half_retired = [c for c in causes + (s.get("warnings") or []) if c["code"] == "half_retired"]
            if half_retired and waited > 3:
                self.tm(re.search(r'"tidemark (retire .*?)"', half_retired[0]["hint"])[1] + " -y")
            elif s["verdict"] in ("stale etcd", "not initialised") and waited > 3 or "no_quorum" in codes and waited > 30:
                if "Start a synchronous replica" in self.tm("rebuild -y").err:
                    self.replace_replicas()
            elif re.search("which opens the node at that sync point|disk_unconfirmed", json.dumps(s)) and waited > 25:
                self.tm("unfence -y")
            elif s["verdict"] == "handoff stuck" and waited > 20:
                point = self.tm(f"failover --to {primary} --dry-run").err
                named = re.search(r"--point \d+", point)
                if self.tm(f"failover --to {other(primary)} -y --accept-loss").rc and named:
                    self.tm(f"failover --to {primary} -y --accept-loss {named[0]}")
            elif gone and waited > 4:
                if self.args.replicas and now() < began + 45:
                    node = f"{primary}-{gone[0]['node']}"
                    self.moved.add(node)
                    self.fault(f"move-leader {node} --how kill")
                    time.sleep(10)
                else:
                    self.tm(f"failover --to {other(primary)} -y --accept-loss")
            elif self.args.replicas and waited > 15 and self.leaders_alone():  # A failover tool's job.
                alone = self.leaders_alone()
                self.fault("empty-disk " + " ".join(f"replica:server:{name[:-2]}" for name in alone))
            elif (s["verdict"] == "no standby" or asks_for_rejoin and waited > 10) and not (self.args.replicas and self.leaders_alone()):
                self.rejoin(other(primary))
            elif "needs_recopy" in codes and waited > 15:
                self.tm(f"recopy -y --node {next(c['node'] for c in causes if c['code'] == 'needs_recopy')}")
            elif "catching_up" in codes and waited > 30:
                self.tm(f"failover --to {other(primary)} -y --accept-loss")
            else:
                continue
            acted = now()
        self.note("recovered", ok=False, status=self.status)

    def play(self, plan):
        """One round: the faults of the plan overlap. Gives whether the lab recovered."""
        if self.disks and not self.settle_disks():
            return False
        # A story counts on a whole fleet. The other faults may meet a node that an earlier round has left without a replica.
        if plan[0][0] in STORIES and self.replace_replicas() and not self.recover():
            return False
        self.migrating = self.rnd.random() < 0.35 and "migrations" in self.kinds
        began = now()
        self.chores()
        self.note("round", kinds=[kind for kind, *_ in plan], primary=self.primary, migrating=self.migrating)
        print(f"{began - self.began:7.1f} -- {' + '.join(k for k, *_ in plan)}{', amid migrations' * self.migrating}", file=sys.stderr)
        threads = []
        for kind, *extra in plan:
            time.sleep(self.rnd.uniform(0, self.rnd.choice([0.5, 2, 8 if threads else 2])))
            threads.append(self.spawn(getattr(self, "do_" + kind.replace("-", "_")), random.Random(self.rnd.random()), *extra))
        for thread in threads:
            thread.join()
        self.migrating = False
        if not self.recover():  # That is a violation. An empty disk may still let the run go on.
            held = [c["node"] for c in self.status.get("holding_back") or [] if c["node"]]
            if not (held and self.fault(f"empty-disk {self.status['standby']}-{held[0]}").rc == 0 and self.recover(40)):
                return False
        if self.suspended:
            self.suspended = self.tm("max-loss enforce -y", 20).rc != 0
        time.sleep(2)
        self.list_handoffs()
        self.look()
        return True

    def audit(self):
        """Verifies, lists the ledger again, and restores some points: those around handoffs first."""
        self.tm("verify --deep")
        listed = self.tm("points", quiet=True)
        for m in listed.out:
            self.marker(m, "listed")
        self.chain(listed.out)
        self.note("listed", rc=listed.rc, err=listed.err, numbers=[m["number"] for m in listed.out])
        if "blackout" in self.kinds:
            self.note("archive_check", **{k: v for k, v in vars(self.tm("archive check")).items() if k in ("rc", "err", "out")})
        spans = [(r["from"]["number"], r["to"]["number"]) for a in self.tm("archive list").out for r in a["restorable"] or []]
        self.note("archive", spans=spans)
        kept = [n for n in list(self.markers) if any(a <= n <= b for a, b in spans) and n >= self.first]
        near = [n for h in self.handoffs.values() if h.get("point") for n in (h["point"]["number"], h.get("fork", h["point"]["number"]) + 1)]
        near = sorted(set(kept) & set(near + [n for span in spans for n in span]))
        if self.lab("spare audit").rc:
            raise CannotJudge("no spare cluster")
        into = self.lab_dir + "/spares/audit/tidemark.yaml"
        started = Path(into).read_text().split("clusters:")[1].split("- name: west")[0]  # The file names a second cluster too.
        targets = {f"n{i}": conninfo for i, conninfo in enumerate(re.findall(r"conninfo: (.*)", started))}
        for point in self.rnd.sample(near, min(4, len(near))) + self.rnd.sample(kept, min(2, len(kept))):
            self.restore(point, into, targets)
        if kept and "password" in self.kinds:
            self.restore(max(kept), into, targets, secrets=False)
            self.seek_secrets()
        if kept:
            self.restore(max(kept), into, targets, desk="first-key")
            keyless = self.tm(f"restore --point {max(kept)} --into {into}", quiet=True, desk="no-key")
            self.expect("E2", "a restore without a key fails with key_missing", lambda: keyless.rc == 1 and "key_missing" in keyless.err + str(keyless.out) or keyless.err)
            self.restore_instants(set(kept), into, targets)
        for how in ("flipped", "cut", "swapped") * (self.args.damage and bool(kept)):
            with self.damaged_object(how) as name:
                checked = self.tm("archive check", quiet=True)
                restored = self.restore(max(kept), into, targets, may_refuse=True)
                self.note("damage", how=how, name=name, rc=checked.rc, said=json.dumps(checked.out) + checked.err, restored=restored)
        self.drill(into, targets)

    def restore_instants(self, kept: set[int], into: str, targets: dict[str, str]) -> None:
        """Restores and proves the timestamps of some commits, and for the first also the microsecond before."""
        points = sorted(self.markers.copy().values(), key=lambda m: m["number"])
        between = collections.defaultdict(list)
        for ts, node, epoch in self.commits:
            i = bisect.bisect_left(points, ts, key=lambda m: m["u"])
            if 0 < i < len(points) and {points[i - 1]["number"], points[i]["number"] - 1, points[i]["number"]} <= kept and not (points[i - 1]["back_to"] or points[i]["back_to"]):
                between[not points[i - 1]["epoch"] == epoch == points[i]["epoch"], i].append((ts, node))
        plain = [commits for (handoff, _), commits in between.items() if not handoff]
        stall = max(plain, key=len, default=[])
        merged = [c for commits in plain for c in commits if sum(a < c[0] <= b for a, b in self.merged) >= len(self.nodes)]
        handed = [c for (handoff, _), commits in between.items() if handoff for c in commits]
        self.tm("certs issue carol --role auditor")
        for commits in filter(None, (stall, merged or sum(plain, []), handed)):
            ts, node = self.rnd.choice(commits)
            proof = self.dir + "/proof.json"
            proved = self.tm(f"proof --at {instant(ts)} --out {proof}")
            for at in (ts, ts - 1)[:1 + (commits is stall)]:
                restored = self.tm(f"restore --at {instant(at)} --into {into}")
                seen = dict(ts=at, rc=restored.rc, err=restored.err, proof_of=ts, proof_rc=proved.rc, proof_err=proved.err)
                if restored.rc == 0 == proved.rc:
                    archive = ["--key", self.lab_dir + "/tls/carol.pem", proof, schema(node), targets[node], self.lab_dir + "/archive"]
                    verifier = subprocess.run(["contrib/auditor/verify_instant.py", "--public-key", self.lab_dir + "/proof.key.pub", *archive],
                                              capture_output=True, text=True, env={**os.environ, "PYTHONDONTWRITEBYTECODE": "1"})
                    seen.update(checked=self.tm(f"proof check {proof}", quiet=True).rc, verified=verifier.returncode, said=verifier.stdout[-3000:] + verifier.stderr[-500:])
                self.note("instant", **seen)
                self.read_targets(targets, restored.rc == 0, source="instant", point=next(m["number"] for m in points if m["u"] >= at), ts=at)

    def drill(self, into: str, targets: dict[str, str]) -> None:
        record = Path(self.dir, "drill.json")
        newest = max(self.markers)
        done = self.tm(f"drill --into {into} --out {record}")
        if self.expect("A11", "a drill restores the newest sync point", lambda: done.rc == 0 and done.out[0]["point"] >= newest or done.err):
            point = done.out[0]["point"]
            self.expect("A11", "the checksum in its record", lambda: self.markers.get(point, {}).get("checksum"), done.out[0]["checksum"], PATIENCE)
            for node in self.nodes:
                self.note("read", source="drill", server="drill", point=point, **read_node(Conn(targets[node], 60), node, heavy=True))
            for sound in (True, False):
                self.expect("A11", "its record passes just while it is unchanged", lambda: self.tm(f"drill check {record}", quiet=True).rc == 0, sound)
                record.write_text(record.read_text().replace(f'"point":{point}', f'"point":{point + 1}'))

    def seek_secrets(self) -> None:
        """Searches the archive, Tidemark's logs and the report of lost writes for a verifier that chores() has set."""
        logs = [p for p in Path(self.lab_dir, "log").iterdir() if not p.name.startswith("server")]
        # Decrypting takes a minute, in which a merge may replace the newest segments. So all is read first, until a listing shows nothing unread.
        files: dict[Path, bytes] = {}
        end = now() + 120
        while unread := [p for p in Path(self.lab_dir, "archive").glob("*/**/*") if p not in files and p.is_file()]:
            if now() > end:
                raise CannotJudge("the archive grows faster than it can be read")
            for path in unread:
                with contextlib.suppress(FileNotFoundError):
                    files[path] = path.read_bytes()
        keys = objects.keys_in(Path(self.lab_dir, "tls/operator.pem"))
        found = []
        exposed = []
        newest = {}  # For each node, the keys of its newest segment.
        legible = False
        for path in (*sorted(files, key=lambda path: path.name), *filter(Path.is_file, (*logs, Path(self.dir, "lost.jsonl")))):
            data = files[path] if path in files else path.read_bytes()
            if "nodes" in path.parts and re.fullmatch(r"[\w-]+", path.name):  # Any other is still being written.
                node = path.parts[path.parts.index("nodes") + 1]
                blocks = objects.blocks(data)
                exposed += [str(path)] * bool(re.search(rb"shard_000|bag_high|teller_n", data + objects.opened(blocks, node, {})))
                data = objects.opened(blocks, node, keys)
                if blocks and path.parent.name.startswith("segments"):
                    legible |= b"clerk" in data
                    newest[node] = objects.key_ids(blocks[-3:] if "merged" in path.parts else blocks)
            found += [str(path)] * bool(re.search(rb"md50{10}\d{22}", data))
        if not legible:
            raise CannotJudge("the search for secrets does not even find their role in the archive")
        self.note("secrets", files=len(files), found=found, exposed=exposed, old_keys=[node for node in self.nodes if newest[node] & self.old_keys])

    def restore(self, point, into, targets, may_refuse=False, secrets=True, desk=None):
        """Restores a point, reads it, and empties the servers again. Gives whether the command succeeded."""
        restored = self.tm(f"restore --point {point} --into {into}" + " --without-secrets" * (not secrets), quiet=may_refuse, desk=desk).rc == 0
        if desk:
            self.expect("E3", "the first copy of ca.key restores the newest point", lambda: restored)
        self.read_targets(targets, restored, secrets, source="restore", point=point)
        return restored

    def read_targets(self, targets: dict[str, str], restored: bool, secrets: bool = True, **of: object) -> None:
        for node, conninfo in targets.items():
            if restored and node in self.nodes:
                conn = Conn(conninfo, 60)
                conn.run("SET tidemark.max_loss = off")  # The database may have had a bound, and now has no standby.
                for sequence in read_sequences(conn, node):
                    self.note("sequence", where=f"the restore of {of}", **sequence)
                self.read_restored(conninfo, node, of)
                self.note("read", server="restore", **of, **read_node(Conn(conninfo, 60), node, heavy=True))
                (password,), = Conn(conninfo, 60).run("SELECT rolpassword FROM pg_authid WHERE rolname = 'clerk'")
                self.note("restored_password", node=node, secrets=secrets, password=password, **of)
            admin = Conn(conninfo + " dbname=template1", 60)
            admin.run("DROP DATABASE postgres WITH (FORCE)")
            admin.run("CREATE DATABASE postgres")
            admin.run("DROP ROLE IF EXISTS clerk")  # A role that the target has would keep its password.

    @contextlib.contextmanager
    def damaged_object(self, how):
        """Spoils one segment or manifest of the archive for a while, and gives its name."""
        archive = Path(self.lab_dir, "archive")
        lasting = sorted(p for kind in ("merged/segments-2", "bases") for p in archive.glob(f"*/nodes/*/{kind}/[0-9]*"))
        for folder in sorted(archive.glob("*/nodes/*/segments")):
            # Merging deletes segments once 32 follow each other, or their run has ended three minutes ago. Damage would go with them.
            plain = sorted(folder.glob("[0-9]*"))
            end = {p: int(p.name.split("-")[2]) for p in plain}
            lasting += [p for p in plain if len(plain) < 28 and end[plain[-1]] - end[p] < 150e6 or p == plain[-1]]
        victim, donor = self.rnd.sample(lasting, 2)
        sound = victim.read_bytes()
        at = self.rnd.randrange(len(sound))
        flipped = sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1:]
        victim.write_bytes({"flipped": flipped, "cut": sound[:at], "swapped": donor.read_bytes()}[how])
        yield "/".join(victim.relative_to(archive).parts[1:])
        victim.write_bytes(sound)

    def upgrade_in_part(self, stage):
        """Follows the runbook from format 2 up to a stage. The lab skips the steps that its notes call done."""
        later = ["installing the extension", "restarting PostgreSQL in west", "switching over to west", "restarting PostgreSQL in east",
                 "switching over to east", "finishing the upgrade", "handing out the configuration"]
        skipped = later[{"half": 0, "processes": 0, "standby": 2, "libraries": 5}[stage]:]
        if stage == "half":
            servers = json.loads(Path(self.lab_dir, "lab.json").read_text())["servers"]
            skipped += [f"restarting agent:{s['name']}" for s in servers if s["name"].startswith("east-")]
        Path(self.lab_dir, "run/upgrade.rolling").write_text(json.dumps(dict(Primary="east", Standby="west", Done=skipped)))
        if self.command([f"{self.bin}/tidemark-lab", "--dir", self.lab_dir, "upgrade"], 400).rc:
            raise CannotJudge("the first steps of the upgrade failed")
        if stage == "half":  # East's machines have not got the package, so their agents come back in the former release.
            both, setup = Path(self.lab_dir, "both"), Path(self.lab_dir, "setup.json")
            both.mkdir()
            for name in set(os.listdir(self.bin)) - {"tidemark"}:
                (both / name).symlink_to(Path(self.bin, name).resolve())
            (both / "tidemark").write_text(f"""#!/bin/sh\ncase "$*" in *"agent --server east-"*) exec {self.former}/tidemark "$@";; esac\nexec {Path(self.bin).resolve()}/tidemark "$@"\n""")
            (both / "tidemark").chmod(0o755)
            setup.write_text(json.dumps(json.loads(setup.read_text()) | {"bin_dir": str(both)}))

    def go(self, plans):
        a = self.args
        if self.kinds & {"machine-clock", "region-clock", "expiry"}:
            self.clocks = machine.Clocks(self.dir)
            self.bin = str(self.clocks.bin)
        if "inner-cut" in self.kinds:
            self.network = machine.Network()
        if self.kinds & OWN_DISKS:
            self.disks = machine.Disks(self.lab_dir)
        self.began = now()
        self.primary = "east"
        self.note("start", seed=a.seed, nodes=self.nodes, replicas=a.replicas, kinds=sorted(self.kinds))
        present, self.bin = self.bin, a.former or self.bin
        if self.lab(f"up --empty --nodes {a.nodes} --replicas {a.replicas} --reserve {JOINS * bool(self.kinds & JOINING)} --fake-clocks --set shared_buffers=64MB "
                    f"--set max_wal_size=96MB --set min_wal_size=32MB --set wal_keep_size=64MB {a.up}").rc:
            raise CannotJudge("the lab did not start")
        self.bin = present
        if a.former:
            self.former = a.former
            self.upgrade_in_part(a.stage)
        self.copy_authority()
        servers = [s for s in self.servers() if s["node"] in self.nodes]
        self.names = {int(re.search(r"port=(\d+)", s["conninfo"])[1]): s["name"] for s in servers}
        for port in list(self.names) * a.pooler:
            with socket.create_server(("127.0.0.1", 0)) as probe:
                free = probe.getsockname()[1]
            self.poolers[free] = machine.start_pooler(self.dir, port, free)
            self.names[free] = self.names[port]
        for s in (s for s in servers if s["leader"] and s["cluster"] == "east"):
            tenant = f"tenant_{s['node']}"
            Conn(s["admin_conninfo"], 60).run(f"CREATE ROLE clerk LOGIN; CREATE ROLE {tenant}; GRANT {tenant} TO app;"
                                              f"CREATE ROLE teller_{s['node']} LOGIN IN ROLE app")
            if s["node"] == self.nodes[0]:
                Conn(s["conninfo"], 60).run(MOVE)
            made = Conn(s["conninfo"], 60).run(SCHEMA.format(s=schema(s["node"]), last=GUARDED) +
                                               f"; SELECT {digests(schema(s['node']))}; COMMIT; SELECT tidemark.last_commit_ts()")
            self.note("schema", node=s["node"], groups=json.loads(made[0][0]), ts=int(made[1][0]))
        self.more_schema()
        dice = lambda: random.Random(self.rnd.random())
        self.spawn(self.follow)
        self.spawn(self.watch)
        if not self.recover():
            raise CannotJudge("the lab was never healthy")
        self.first = self.status["point"]  # The first that has the schema.
        writers = [self.spawn(self.pinned_writer, s, dice()) for s in servers] + [self.spawn(self.roaming_writer, dice()) for _ in range(4)]
        writers += [self.spawn(self.balancer, s) for s in servers]
        if "max-loss" in self.kinds:
            writers += [self.spawn(self.roaming_writer, random.Random(a.seed + i), True) for i in range(2)]
        if "setval" in self.kinds:
            writers.append(self.spawn(self.ticket_writer, dice()))
        if "heavy" in self.kinds:
            writers += [self.spawn(self.heavy_writer, node, dice()) for node in self.nodes]
        readers = [self.spawn(read, s, dice()) for read in (self.reader, self.plain_reader) for s in servers]
        writers += self.more_clients()
        time.sleep(6)
        if "disk" in self.kinds:
            self.fault("snapshot-disk server:all agent:all")
        well = all(map(self.play, plans(self)))
        self.writing = False
        for thread in writers:
            thread.join(75)
        if well and self.recover():
            time.sleep(6)
            self.audit()
        self.watching = False
        self.list_handoffs()
        for thread in readers:
            thread.join()
        for log in Path(self.lab_dir, "log").iterdir():
            deaths = re.findall(r"(?m)^(?:.*terminated by signal (?:6|7|11)|.*PANIC:|panic:|fatal error:).*", log.read_text(errors="replace"))
            # PostgreSQL and etcd stop on purpose when their disk refuses a write. PostgreSQL does that by the signal 6.
            if self.kinds & {"full-disk", "failing-disk"} and log.name.startswith(("server", "etcd")):
                excused = [line for line in deaths if re.search(DISK_ERRORS, line)]
                aborted = [f"(PID {pid}) was terminated by signal 6" for line in excused for pid in re.findall(r"\[(\d+)\]", line)[:1]]
                deaths = [line for line in deaths if line not in excused and not any(text in line for text in aborted)]
            self.note("crashed", processes=[f"{log.name}: {line}" for line in deaths[:3]])
        if self.errors:
            raise CannotJudge(self.errors[0])

    def end(self):
        self.writing = self.watching = False
        if self.follower:
            self.follower.kill()
        for pooler in self.poolers.values():
            pooler.kill()
        self.lab("down", quiet=True)
        if self.disks:
            self.disks.close()


def random_plans(run):
    """Deals from a shuffled deck, so that every kind comes up before the deck begins again. Plain handoffs are in it twice."""
    end = now() + run.args.seconds
    kinds = [k for k in [*FAULTS, "switchover", "failover", *EXTRAS, *STORIES] if k in run.kinds]
    partners = [k for k in kinds if k not in STORIES]
    while kinds:
        for kind in run.rnd.sample(kinds, len(kinds)):
            if now() > end:
                return
            paired = kind in partners and run.rnd.random() < 0.67
            yield [(kind,), (run.rnd.choice(partners),)] if paired else [(kind,)]


def each_once(run: Run) -> Iterator[list[tuple[str]]]:
    """Gives every kind a round, however long that takes. Those that can be paired mostly are."""
    kinds = [k for k in [*FAULTS, *EXTRAS, *STORIES] if k in run.kinds]
    partners = [k for k in kinds if k not in STORIES]
    for kind in run.rnd.sample(kinds, len(kinds)):
        paired = kind in partners and run.rnd.random() < 0.67
        yield [(kind,), (run.rnd.choice(partners),)] if paired else [(kind,)]


# ---------------------------------------------------------------- The judge, which sees nothing but the record

class Index:
    """Gives each key that was sent to a node a bit, in the order of the keys."""

    def __init__(self, parts):
        self.keys = sorted(parts)
        self.parts = [parts[key][1] for key in self.keys]
        self.place = {key: i for i, key in enumerate(self.keys)}
        bits = lambda test: int("0" + "".join("01"[bool(test(*parts[key]))] for key in reversed(self.keys)), 2)
        self.refused = bits(lambda w, p: w["outcome"] == "refused")
        self.groups = [(g, bits(lambda w, p: p["g"] == g and "ver" in p and (p["key"] < 10**8) == likely)) for g in range(GUARDED + 1) for likely in (True, False)]
        self.counts = [0, *itertools.accumulate("ver" in p for p in self.parts)]
        self.sums = [0, *itertools.accumulate((p["key"] % 997 + 1) * (p["id"] + 3 * p["c"]) if "ver" in p else 0 for p in self.parts)]


class Keys:
    """The keys that a read holds."""

    def __init__(self, index, ranges):
        self.index = index
        self.spans = [(bisect.bisect_left(index.keys, a), bisect.bisect_left(index.keys, b)) for a, b in ranges]
        self.bits = sum((1 << j) - (1 << i) for i, j in self.spans)
        self.strangers = [key for (a, b), (i, j) in zip(ranges, self.spans) if b - a != j - i for key in range(a, b) if key not in index.place]

    def __contains__(self, key):
        return key in self.index.place and bool(self.bits >> self.index.place[key] & 1)

    def places(self, bits, most=math.inf):
        found = []
        while bits and len(found) < most:
            found.append(bits.bit_length() - 1)
            bits ^= 1 << found[-1]
        return found

    def listed(self, bits):
        return [self.index.keys[i] for i in reversed(self.places(bits))]

    def totals(self):
        return [sum(prefix[j] - prefix[i] for i, j in self.spans) for prefix in (self.index.counts, self.index.sums)]

    def last(self, most):
        """The newest version of each group, among so many of its highest keys."""
        parts = [self.index.parts[i] for _, bits in self.index.groups for i in self.places(bits & self.bits, most)]
        return {str(p["g"]): p for p in sorted(parts, key=lambda p: p["ver"])}


class Judge:
    def __init__(self, record):
        self.of = collections.defaultdict(list)
        for event in record:
            self.of[event["what"]].append(event)
        self.tested = collections.Counter()
        self.broken = collections.Counter()
        self.apart = collections.Counter()  # Refusals and limits that the manual states.
        self.known = collections.Counter()
        self.examples = collections.defaultdict(dict)
        self.start = self.of["start"][0]
        self.markers = {m["number"]: m for m in reversed(self.of["marker"])}
        # The first account of a handoff counts: a rebuild of etcd leaves only an outline, with no deadline.
        swaps = {h["epoch"]: h for h in reversed(self.of["handoff"]) if {"swapped", "done"} & {t["step"] for t in h["timeline"]}}
        self.swaps = [h for _, h in sorted(swaps.items())]
        self.acked = sorted((w for w in self.of["write"] if w["outcome"] == "acked"), key=lambda w: w["ts"])
        self.parts = collections.defaultdict(dict)
        self.sure = collections.defaultdict(list)  # By node and key; by node and reign.
        self.unsure = collections.defaultdict(list)
        for w in self.acked + [w for w in self.of["write"] if w["outcome"] != "acked"]:
            w["site"] = w["parts"][0]["server"][:4]
            # A server that lost its lease for a moment told no epoch. The client's last one, or the one before, is its cluster's.
            w["epoch"] = max(p.get("epoch", 0) for p in w["parts"]) or next(
                (e for e in range(w["known_epoch"], 0, -1) if self.primary(e) == w["site"]), 0)
            w["reign"] = self.reign(w["epoch"])
            w["in"] = math.inf
            w["out"] = max(p.get("clock", 0) for p in w["parts"]) - 1
            for p in w["parts"]:
                self.parts[p["node"]][p["key"]] = (w, p)
                if w["outcome"] == "acked":
                    self.sure[p["node"], w["reign"]].append((w["ts"], p["key"]))
                elif w["outcome"] == "unknown":
                    self.unsure[p["node"]].append((w, p["key"]))
        self.index = {node: Index(self.parts[node]) for node in self.start["nodes"]}
        self.prefixes = {place: [0, *itertools.accumulate((1 << self.index[place[0]].place[key] for _, key in writes), int.__or__)] for place, writes in self.sure.items()}

    def due(self, node, caps):
        return sum(self.prefixes[node, r][bisect.bisect(self.sure[node, r], (cap, math.inf))] for r, cap in caps.items() if (node, r) in self.prefixes)

    def check(self, promises, ok, why, times=1):
        for promise in promises.split():
            self.tested[promise] += times
            if not ok:
                self.broken[promise] += 1
                # Examples that differ only in their numbers and servers count as one, so a frequent breach hides no rare one.
                examples = self.examples[promise]
                self.known[promise] += (why() if callable(why) else why).startswith("[")
                if len(examples) < 16:
                    example = re.sub(r"'saw': .*?}}, ", "", why() if callable(why) else why)
                    examples.setdefault(re.sub(r"\S*\d\S*|east|west", "", example[:example.find("]") if example[0] == "[" else 250]), example)

    def step(self, at):
        """How far the wall clock was from the record's times at that moment."""
        writes = self.of["write"]
        return writes[max(bisect.bisect(writes, at, key=lambda w: w["at"]) - 1, 0)]["step"]

    def reign(self, epoch):
        return sum(h["epoch"] < epoch for h in self.swaps)

    def primary(self, epoch):
        return self.swaps[self.reign(epoch) - 1]["to"] if self.reign(epoch) else "east"

    def caps(self, epoch, u, back_to=0):
        """{reign: the timestamp up to which its writes belong to the state of this epoch at u}, by what the handoffs reported."""
        if back_to:
            return self.caps(*(self.markers[back_to][k] for k in ("epoch", "u", "back_to")))
        r = self.reign(epoch)
        if r == 0:
            return {0: u}
        h = self.swaps[r - 1]
        if h["kind"] == "switchover":
            return {**self.caps(h["epoch"], sys.maxsize), r: u}
        if h.get("course") == "back":  # A cluster that is returned to goes on from its last point, so U can lie among its old commits.
            return {**self.caps(self.swaps[r - 2]["epoch"], u), r: u}
        return {**self.caps(h["point"]["epoch"], int(h["point"]["u"]), h["point"].get("back_to")), r: u}

    def faults(self, pattern, since=0, until=math.inf):
        return [c for c in self.of["command"] if c["at"] >= since and c["began"] <= until and re.search(pattern, " ".join(c["argv"]))]

    def round_of(self, at):
        rounds = self.of["round"]
        i = bisect.bisect(rounds, at, key=lambda r: r["at"])
        return (rounds[i - 1] if i else dict(at=0, kinds=[])), rounds[i]["at"] if i < len(rounds) else math.inf

    def held_up(self, w):
        """Whether one of the write's own servers, or its disk, was frozen in that round. An agent, etcd or another server is no excuse."""
        began = self.round_of(w["sent"])[0]["at"]
        targets = [t for c in self.faults("^tidemark-lab fault pause ", began, w["at"]) for t in c["argv"][3:]]
        targets += [t for e in self.of["stall"] if began < e["at"] < w["at"] for t in e["places"]]
        places = [t.removeprefix("leader:").removeprefix("server:") for t in targets]
        return any(f"{p['server']}-".startswith(f"{place}-") for p in w["parts"] for place in places)

    def settled(self, w, at):
        """Whether, by that time, the lab had published a sync point from after the write. No part of it is prepared any more."""
        return any(r["ok"] and w["at"] < r["at"] - r["took"] and r["at"] < at for r in self.of["recovered"])

    def rows(self, seen, caps, promise, where, live=None):
        """One node's rows against the writes. A read in a write (`live`) must hold what was complete before it, and may hold more."""
        node = seen["node"]
        own = max(caps)
        # A plain read does not see a prepared part that its client has left, until an agent has finished it. That can outlast a
        # reign only in a cluster that is returned to, which goes on as after a restart. The home's part is never prepared, and a
        # read at D has no such excuse.
        resumed = own - 2 if own and self.swaps[own - 1].get("course") == "back" else None
        in_doubt = lambda w, p: live and w["reign"] in (own, resumed) and not p.get("home") and "done" not in p and not self.settled(w, live)
        parts = self.parts[node]
        have = Keys(self.index[node], seen["keys"])
        want = self.due(node, caps)
        soon = self.due(node, {**caps, own: min(caps[own], (live + self.step(live) + 60) * 1e6)}) if live else want
        tell = lambda key: json.dumps({k: v for k, v in parts[key][0].items() if k in ("outcome", "ts", "epoch", "site", "error", "at", "oddity")}) if key in parts else "never sent"
        oddity = lambda key: parts[key][0].get("oddity") if key in parts else None
        told = set()  # Each read is blamed for one key of each kind of request.
        for key in have.listed(soon & ~have.bits):
            w, p = parts[key]
            if oddity(key) not in told and not (live and w["reign"] == own and p.get("done", w["at"]) > live) and not in_doubt(w, p):
                handed = w["reign"] < own and self.swaps[w["reign"]]["kind"]
                self.check(promise + {False: "", "switchover": " B8", "failover": " B9"}[handed], False, lambda: f"{where} lacks key {key}: {tell(key)}", 0)
                told.add(oddity(key))
        told.clear()
        for key in have.listed(have.bits & ~want) + have.strangers:
            w = parts[key][0] if key in parts else dict(outcome="refused")
            if oddity(key) not in told and (w["outcome"] != "unknown" or w["reign"] not in caps):
                more = " S3" if w["outcome"] == "refused" else " B9" * (w["reign"] != own)
                self.check(promise + more, False, lambda: f"{where} holds key {key}: {tell(key)}", 0)
                told.add(oddity(key))
        for w, key in self.unsure[node]:  # Some timestamp must explain every sighting of a write whose outcome is unknown.
            if w["reign"] in caps and not (live and w["reign"] == own) and (key in have or not in_doubt(*parts[key])):
                w["sighted"] = True
                side, pick = ("in", min) if key in have else ("out", max)
                w[side] = pick(w[side], caps[w["reign"]])
        self.whole(seen, have, promise, where)
        self.check("H9", seen["distinct"] == seen["rows"], f"{where} holds a value of a sequence twice", own > 0)
        for r in set(caps) - {own}:
            self.tested["B8" if self.swaps[r]["kind"] == "switchover" else "B9"] += 1

    def whole(self, seen: dict, have: Keys, promise: str, where: str) -> None:
        """The rows must be those of the writes that the read has in `log`."""
        node = seen["node"]
        parts = self.parts[node]
        held, total = have.totals()
        last = have.last(6)
        if sum(p["ver"] for p in last.values()) != held:
            last = have.last(math.inf)
        groups = {**next(s["groups"] for s in self.of["schema"] if s["node"] == node), **{g: p["digest"] for g, p in last.items()}}
        wrong = [g for g in groups if groups[g] != seen["groups"].get(g)]
        self.check(promise, not wrong and seen["rows"] == sum(b - a for a, b in seen["keys"]) and seen["sum"] == total,
                   f"{where} has wrong rows, in the groups {wrong} or in log")
        self.check("S11", "0" not in wrong, f"{where} has flex wrong", "0" in last)
        self.check("S2", sum(p["ver"] for p in last.values()) == held, f"{where} has a write without the one that it overwrote")
        if seen.get("heavy"):
            p = last.get(str(HEAVY), dict(heavy="0:0", key=None))
            chore = parts[p["key"]][0]["chore"] if p["key"] else "nothing"
            self.check(f"{promise} {'S22' if chore == 'large' else 'S20'}", seen["heavy"] == p.get("heavy"),
                       f"{where} has heavy as {seen['heavy']}, and not {p.get('heavy')} as after '{chore}' by key {p['key']}")

    def plain_reads(self) -> None:
        for seen in self.of["plain"]:
            where = f"{seen['server']}, read plainly at {seen['at']:.3f},"
            have = Keys(self.index[seen["node"]], seen["keys"])
            self.whole(seen, have, "S16", where)
            refused = have.listed(have.bits & have.index.refused) + have.strangers
            self.check("S3", not refused, f"{where} holds the refused keys {refused[:5]}", 0)
            if "published" in seen:
                m = self.markers[seen["published"]]
                caps = self.caps(m["epoch"], m["u"], m["back_to"])
                lacking = [key for r, cap in caps.items() for ts, key in self.sure[seen["node"], r] if ts <= cap and key not in have]
                self.check(seen.get("promise", "S17"), not lacking, f"{where} is a leader, and lacks {len(lacking)} writes of the published point {m['number']}")
        for seen in self.of["bulk"]:
            self.check("S16", seen["rows"] in (0, BULK_ROWS) and seen["lowest"] == seen["highest"], f"a plain read saw a part of a transaction: {seen}")

    def order(self) -> None:
        """No sync point lies between a write and one that was acknowledged before it began, on whatever nodes."""
        for reign in {w["reign"] for w in self.acked}:
            cuts = sorted(m["u"] for m in self.markers.values() if self.reign(m["epoch"]) == reign and not m["back_to"])
            writes = sorted((w for w in self.acked if w["reign"] == reign), key=lambda w: w["acked"])
            highest = list(itertools.accumulate(writes, lambda a, b: max(a, b, key=lambda w: w["ts"])))
            for b in writes:
                earlier = bisect.bisect_left(writes, b["began"], key=lambda w: w["acked"])
                if earlier:
                    a = highest[earlier - 1]
                    between = cuts[bisect.bisect_left(cuts, b["ts"]):bisect.bisect_left(cuts, a["ts"])]
                    self.check("S13", not between, lambda: f"the point at {between[0]} holds {b} and lacks {a}")

    def safeguards(self) -> None:
        for span in self.of["window"]:
            for node in span["nodes"]:
                taken = [w for w in self.acked if span["began"] < w["began"] and w["acked"] < span["at"] and any(p["node"] == node for p in w["parts"])]
                self.check(span["promise"], bool(taken) == span["writable"], f"{node} acknowledged {len(taken)} writes in {span}")
        for stray in self.of["stray"]:
            self.check("F11", stray["error"], f"a write was taken: {stray}")
        for woken in self.of["woken"]:
            for w in self.of["write"]:
                if woken["began"] < w.get("sent", w["at"]) < woken["at"] and any(p["server"] == woken["server"] for p in w["parts"]):
                    self.check("F9", w["outcome"] != "acked", lambda: f"acknowledged by a machine that was frozen through a failover: {w}")
        for last in self.of["last_commit"]:
            lost = self.parts[last["node"]][last["key"]][0]
            for w, p in self.parts[last["node"]].values():
                if w["outcome"] == "acked" and "saw" in p and w["began"] > last["at"]:
                    due = lost["ts"] <= self.caps(w["epoch"], sys.maxsize).get(lost["reign"], 0)
                    self.check("F10", not due or any(a <= last["key"] < b for a, b in p["saw"]["keys"]), lambda: f"{p['server']} went on without {lost}")
        for told in self.of["foretold"]:
            agreed = (told["dry"], told["real"]) == ((0, 0) if told["ready"] else (4, 4))
            self.check("R1", agreed and ("fsync_off" in told["codes"]) == told["planted"], f"status, the dry run and the failover disagree: {told}")

    def going_on(self) -> None:
        for e in self.of["progress"]:
            self.check(e["promise"], e["reached"] >= e["goal"], f"'{e['of']}' stood for {PATIENCE} s while {e['because']}: {e}")
        for e in self.of["dead_machine"]:
            reached = [int(h["point"]["u"]) for h in self.swaps if e["rc"] == 0 and h["point"]["number"] == e["point"]]
            self.check("H17", reached and reached[0] >= e["secured"], f"a failover without consent reached {reached}: {e}")
        for e in self.of["spent_lease"]:
            self.check("L6", e["rc"] == 0 and e["took"] < LEASE, f"a failover did not open at once, though no lease was left: {e}")
        for w in (w for w in self.acked if "paused" in w and "oddity" not in w):
            # Only a handoff ends the promise. A server that is down or stopped gives no answer, and a fenced one 55000.
            error = w.get("error", "")
            handed = any(x["epoch"] > w["epoch"] and x["acked"] < w["at"] + 30 for x in self.acked if x["at"] > w["began"]) if error else False
            self.check("S15", not error or handed or error.startswith(("None", "57", "55000", "08")), lambda: f"a late COMMIT PREPARED failed: {w}")
        for move in self.faults("^tidemark-lab fault move-leader"):
            if len(self.faults(f"move-leader {move['argv'][3]}", move["began"], move["at"] + 2)) > 1:
                continue
            writes = sorted(((w, p["server"]) for w in self.acked if move["began"] - 1 < w["acked"] < move["at"] + 2
                             for p in w["parts"] if p.get("home") and p["server"].startswith(move["argv"][3] + "-")), key=lambda x: x[0]["acked"])
            opened = next((w["acked"] for w, server in writes if server != writes[0][1]), math.inf)
            late = [w for w, server in writes if server == writes[0][1] and w["sent"] > opened]
            self.check("F4", not late, lambda: f"acknowledged by a leader whose successor had opened: {late[0]}")

    def passwords(self, node: str, caps: dict[int, int], before: float) -> list[str | None]:
        """What clerk's password may be in a state: the last that it holds, or a later one whose outcome is unknown."""
        allowed: list[str | None] = [None]
        for e in (e for e in self.of["password"] if e["node"] == node and e["at"] < before):
            if not (e["acked"] and all(e["acked"])):
                allowed.append(e["value"])
            elif e["acked"][0] <= caps.get(self.reign(e["acked"][1]), 0):
                allowed = [e["value"]]
        return allowed

    def secrets(self) -> None:
        for seen in self.of["catalog"]:
            allowed = self.passwords(seen["node"], self.caps(seen["epoch"], sys.maxsize), seen["at"])
            self.check("E5", seen["password"] in allowed, f"{seen['node']} has the password {seen['password']} in epoch {seen['epoch']}, and not one of {allowed}")
        for seen in self.of["restored_password"]:
            m = self.markers[seen["point"]]
            allowed = self.passwords(seen["node"], self.caps(m["epoch"], seen.get("ts", m["u"]), m["back_to"]), seen["at"]) if seen["secrets"] else [None]
            self.check("E5" if seen["secrets"] else "E4", seen["password"] in allowed, f"a restore has none of {allowed}: {seen}")
        for search in self.of["secrets"]:
            self.check("E4", not search["found"], f"a verifier is in clear in {search['found'][:3]}")
            self.check("E1", not search["exposed"], f"names can be read without a key in {search['exposed'][:3]}")
            self.check("E3", not search["old_keys"], f"{search['old_keys']} still write with a key from before the rotation")

    def protected(self) -> None:
        """Only a consent can give up a commit beyond its tidemark.max_loss, and only if the standby or etcd was harmed, or the failover went back."""
        harmless = ("failover", "repeat", "stale-etcd", "unseen-failover", "frozen-command", "frozen-step", "frozen-machine", "renewed-lease",
                    "last-commit", "bounded-loss", "lost-migration")
        losses = []
        for h in self.swaps:
            this_round, end = self.round_of(h["at"])
            kinds = this_round["kinds"]
            # The other fault of a pair can bring back what --force was told is down.
            consent = h.get("accept_loss") or self.faults("--accept-loss" + "|--force" * (len(kinds) > 1), this_round["at"], end)
            losses.append((h, self.caps(h["epoch"] + 1, sys.maxsize), consent and not (len(kinds) == 1 and kinds[0] in harmless)))
        suspensions = [(c["began"], self.round_of(c["began"])[1] + LEASE) for c in self.faults("^tidemark max-loss suspend")]
        for w in (w for w in self.acked if "max_loss" in w):
            if w["unprotected"]:
                self.check("M5", any(since < w["acked"] < until for since, until in suspensions), lambda: f"nobody had suspended the setting: {w}")
                continue
            h, excused = next(((h, excused) for h, caps, excused in losses[w["reign"]:] if w["ts"] - w["max_loss"] * 10**6 > caps.get(w["reign"], 0)), (None, True))
            self.check("M2" if w["max_loss"] else "M1", excused, lambda: f"the {h['kind']} of epoch {h['epoch']}, to U {h['point']['u']}, lost {w}",
                       any(h["kind"] == "failover" for h in self.swaps[w["reign"]:]))

    def answers(self) -> None:
        for e in self.of["answer"]:
            self.check(e["promise"], e["got"] == e["want"], f"{e['that']}: {e['got']}, and not {e['want']}, at {e['at']:.3f}")
        for h in {h["epoch"]: h for h in reversed(self.of["handoff"])}.values():
            lost = [e for e in self.of["takeover"] if self.round_of(e["at"]) == self.round_of(h["at"]) and e["site"] == h["from"]]
            self.check("R4", lost or not h.get("automatic"), f"a failover began by itself, though no region was lost: {h}", bool(h.get("automatic")))

    def instants(self) -> None:
        points = [m for _, m in sorted(self.markers.items())]
        for e in self.of["instant"]:
            i = bisect.bisect_left(points, e["proof_of"], key=lambda m: m["u"])
            before, after = points[i - 1:i + 1]
            handoffs = [h["kind"] for h in self.swaps[self.reign(before["epoch"]):self.reign(after["epoch"])]]
            newest = any(w["ts"] == e["proof_of"] and w["reign"] == self.reign(after["epoch"]) for w in self.acked)
            given_up = "failover" in handoffs and (not newest or "copied again" in e["err"])  # By the failover, or by its rejoin's copy.
            since, until = (m["u"] / 1e6 - self.step(m["at"]) for m in (before, after))
            copied = until - since > 0.2 and (OWN_DISKS & set(self.round_of(until)[0]["kinds"]) or
                                              self.faults("(old|empty)-disk|drop-slot|recopy|move-leader", self.round_of(since)[0]["at"], until))
            may_refuse = given_up or copied or JOINING & set(self.round_of(until)[0]["kinds"])
            known = "[admitted: beside a failover, a copy or a change of nodes] " * bool(may_refuse)
            kept = any(w["ts"] == e["proof_of"] and w["ts"] <= self.caps(after["epoch"], after["u"]).get(w["reign"], 0) for w in self.acked) or not self.of["write"]
            self.check("A9", e["rc"] == 0 or not kept, f"{known}restore refused {e['ts']}: {e['err']}")
            self.check("A9", e["proof_rc"] == 0 or not kept, f"{known}proof refused {e['proof_of']}: {e['proof_err']}")
            if "verified" in e:
                passed = e["verified"] == 0
                known = "[known: Y5d] " * bool(re.search(r"UNKNOWN \S*\b(flex|heavy|prices)\b", e["said"]))
                self.check("A9", e["checked"] == 0 and bool(passed) == (e["ts"] == e["proof_of"]),
                           f"{known}the proof of {e['proof_of']} against the rows of {e['ts']}: exit {e['checked']} and {e['verified']}: {e['said'][-700:]}")

    def reads(self):
        made = max(s["ts"] for s in self.of["schema"])
        by_checksum = {}
        promises = dict(at="B1", restore="B12", instant="A9", drill="A11", paused="R9")
        for seen in self.of["read"]:
            m = self.markers[seen["point"]]
            round = self.round_of(seen["at"])[0]
            where = f"{seen['server']} at point {m['number']} (epoch {m['epoch']}, U {m['u']})"
            if "keys" in seen and m["u"] >= made:
                self.rows(seen, self.caps(m["epoch"], seen.get("ts", m["u"]), m["back_to"]), promises[seen["source"]], where + f", up to {seen.get('ts', 'U')},")
                rows = (seen["sum"], seen["groups"])
                self.check("B2", "ts" in seen or by_checksum.setdefault((m["checksum"], seen["node"]), rows) == rows, f"{where}: one checksum, and other rows")
            if seen.get("newest") and not self.start["replicas"] and not {"disk", "slot", "failover", "back", "force", "switchover", "etcd", "recopy", "fresh-copy", "copy", "ping-pong", "round-trip", "rebuild-now", *STORIES} & set(round["kinds"]) \
                    and seen["server"][:4] != self.primary(m["epoch"]) == round.get("primary"):
                self.check("B4", not seen.get("error", "").startswith("55000"), f"{where}: {seen.get('error')}")
        for w in self.acked:
            for p in (p for p in w["parts"] if "saw" in p):
                self.rows(p["saw"], self.caps(w["epoch"], sys.maxsize), "O3", f"{p['server']}, in a write at {w['began']:.3f},", w["began"])
        for w in self.of["write"]:
            if w.get("sighted"):
                self.check("S4" + " S1" * (len(w["parts"]) > 1), w["out"] < w["in"], lambda: f"is out at {w['out']} but in at {w['in']}: {w['parts']}")
            self.tested["S3"] += w["outcome"] == "refused" and "ver" in w["parts"][0]
            self.tested["S1"] += w["outcome"] == "acked" and len(w["parts"]) > 1
            self.tested["S9"] += bool(w.get("abandoned"))
            self.tested["L11"] += w["outcome"] == "acked" and bool(w.get("move"))

    def restarted_wholly(self, a, b):
        """Says whether everything was restarted between two sync points, or a majority of etcd and the standby were."""
        if a not in self.markers or b not in self.markers:
            return False
        since, until = self.markers[a]["u"] / 1e6 - 3, self.markers[b]["d"] / 1e6 + 3
        both = all(self.faults(f"(restart|kill) {site}$", since, until) for site in SITES)
        return both or self.faults(r"(restart|kill|cut-power) (all|(east|west) witness|east west( witness)?|etcd:east .* etcd:witness)$", since, until)

    def ledger(self):
        for m in self.of["marker"]:
            first = self.markers[m["number"]]
            self.check("B5", all(m[k] == first[k] for k in ("epoch", "u", "d", "checksum")), f"{m} differs from {first}", m is not first)
        ordered = [m for _, m in sorted(self.markers.items())]
        rebuilt = self.faults("rebuild|--force")
        for a, b in zip(ordered, ordered[1:]):
            self.check("B3", a["u"] < b["u"] and a["d"] < b["d"] and a["epoch"] <= b["epoch"], f"{b} follows {a}")
        for listed in self.of["listed"]:
            numbers = listed["numbers"]
            self.check("B5", listed["rc"] == 0 and numbers[:1] == [1], f"points exits with {listed['rc']} and begins with {numbers[:1]}: {listed['err']}")
            for a, b in zip(numbers, numbers[1:]):
                lost = [n for n in self.markers if a < n < b] if b != a + 1 else []
                may_skip = b != a + 1 and (rebuilt or self.restarted_wholly(a, b))
                self.apart["a recorded gap in the numbers"] += bool(may_skip)
                self.check("B5", not lost and (b == a + 1 or may_skip and b == a + 1 + self.markers[b]["skipped"]), f"{b} is listed after {a}; published between: {lost[:9]}")
        for checked in self.of["archive_check"]:
            self.check("H13", checked["rc"] == 0, f"the archive is damaged: {checked}")
        for damage in self.of["damage"]:
            self.check("A2", damage["rc"] > 0 and damage["name"] in damage["said"], f"archive check does not name the damage: {damage}")
        for before, after in zip(self.of["restorable"], self.of["restorable"][1:]):
            if after["after_blackout"] and before["rc"] == 0:
                kept = all(any(c <= a and b <= d for c, d in after["spans"]) for a, b in before["spans"])
                self.check("H13", kept, f"a loss of power took restorable points from the archive: {before} and then {after}")
        for archive in self.of["archive"]:
            if not self.faults("-disk|drop-slot|-etcd|recopy|--point|--force|--discard"):
                self.check("B12", len(archive["spans"]) == 1, f"the archive has gaps, though no disk was lost: {archive['spans']}")
            # A copy or a failover must ask before it costs a published point.
            if not self.faults("-disk|-etcd|--force|--accept-"):
                spans = sorted(archive["spans"])
                has = lambda n: any(a <= n <= b for a, b in spans)
                # The record of a fork has the rows of the point that it names, and restore refers to that one.
                gaps = [n for n, m in self.markers.items() if spans and spans[0][0] < n < spans[-1][1] and not has(n) and not has(m["back_to"])]
                self.check("B12", not gaps, f"{len(gaps)} sync points cannot be restored, though nobody consented to that: {spans}")

    def fence(self):
        epochs = collections.defaultdict(list)
        floor = collections.defaultdict(lambda: ([], [0]))
        for w in self.acked:
            epochs[w["epoch"]].append(w)
            self.check("F3", all(p["server"][:4] == self.primary(w["epoch"]) for p in w["parts"]), lambda: f"not on the primary of its epoch: {w}")
            steps = (self.step(w["sent"] - 15), w["step"])  # If the whole machine's clock steps, the lab needs a moment to agree.
            leeway = 3
            on_time = w["sent"] + min(steps) - leeway < w["ts"] / 1e6 < w["acked"] + max(steps) + leeway
            self.check("S10", on_time, f"timestamp {w['ts']} was given at {w['sent'] + w['step']:.3f}")
        spans = {e: (min(w["acked"] for w in ws), max(w["sent"] for w in ws)) for e, ws in epochs.items()}
        for w in self.of["write"] + self.of["probe"]:
            site = w.get("site") or w["server"][:4]
            sent = w.get("sent") or w["began"]
            probe = w["what"] == "probe"
            rivals = [e for e, (first, last) in spans.items() if self.primary(e) != site and first < sent and
                      (w.get("acked", w["at"]) < last or e > w.get("epoch", math.inf) > 0 and "acked" in w)]
            if rivals:
                woken = not probe and any(c["argv"][-1] == site for c in self.faults("resume", sent - 10, sent))
                self.check("F2" if probe else "B6" + " B15" * woken, "acked" not in w, lambda: f"acknowledged after epoch {rivals[0]} had opened: {w}")
            if not probe and 0 < w["stated"] < (w["epoch"] if "acked" in w else w["known_epoch"]):
                self.check("B7", "acked" not in w, lambda: f"acknowledged with a stale epoch: {w}")
            if not probe and "sent" in w:
                known = "[admitted, if it waited for its replica] " * bool(self.start["replicas"])
                self.check("L3", w["at"] - sent - w.get("idle", 0) < 20 or self.held_up(w), lambda: f"{known}a commit waited for 20 s: {w}")
        for offer in self.of["offered"]:
            site = offer["server"][:4]
            rivals = [e for e, (first, last) in spans.items() if self.primary(e) != site and first < offer["sent"] and offer["at"] < last]
            self.check("F7", not rivals, lambda: f"GET /primary said yes while epoch {rivals[0]} of the other side took writes: {offer}")
        for cut in self.faults("^tidemark-lab fault partition (east|west)$"):
            mended = min([c["began"] for c in self.faults("heal|mend|partition|rebuild|--force", cut["at"]) if c is not cut], default=math.inf)
            # After a rebuild without the other sites, one region's member is a majority by itself.
            alone = self.faults("rebuild|--force", self.round_of(cut["at"])[0]["at"], cut["at"])
            if cut["rc"] == 0 and mended > cut["at"] + 7 and not alone:
                late = [w for w in self.acked if w["site"] == cut["argv"][-1] and cut["at"] + 6 < w["sent"] and w["acked"] < mended]
                self.check("F5", not late, lambda: f"acknowledged over 6 s after its region was cut off at {cut['at']}: {late[0]}")
        final = self.caps(max(epochs) + 10**6, sys.maxsize)
        versions = {}
        kept = [(w, p) for w in self.acked if w["ts"] <= final.get(w["reign"], 0) for p in w["parts"]]
        for w, p in sorted(kept, key=lambda x: x[1].get("done", math.inf)):
            floor[p["node"]][0].append(p.get("done", math.inf))
            floor[p["node"]][1].append(max(w["ts"], floor[p["node"]][1][-1]))
        for w, p in kept:
            times, highest = floor[p["node"]]
            self.check("S6", highest[bisect.bisect_left(times, w["began"])] < w["ts"], lambda: f"not above an earlier commit of its node: {w}")
            twin = versions.setdefault((p["node"], p["g"], p["ver"]), w)
            self.check("O3", twin is w, lambda: f"two acknowledged writes made the same version, so one was lost: {twin} and {w}")

    def handovers(self):
        shown = [s for s in self.of["status"] if s.get("secured") and not s.get("hearsay") and s["verdict"] != "stale etcd"]
        high = {}
        for s in (s for s in shown if s.get("phase") == "open" and not {"etcd", "rebuild-now", "failover", "round-trip", "back", "force", "fresh-copy", *STORIES} & set(self.round_of(s["at"])[0]["kinds"])):
            self.check("H2", int(s["secured"]) >= max(high.get(s["epoch"], 0), s["u"]), f"secured went back from {high.get(s['epoch'])}: {s}")
            high[s["epoch"]] = max(int(s["secured"]), high.get(s["epoch"], 0))
        for h in (h for h in self.swaps if h["kind"] == "failover" and h.get("deadline_ns") and not h.get("target")):
            later = [n for n, m in self.markers.items() if m["epoch"] <= h["epoch"] and n > h["point"]["number"]]
            self.check("B9", not later or h.get("fork"), f"the failover of epoch {h['epoch']} took point {h['point']['number']}, though {later[:5]} were published")
            secured = max([int(s["secured"]) for s in shown if s["epoch"] <= h["epoch"]], default=0)
            if not h.get("accept_loss") or self.round_of(h["at"])[0]["kinds"] == ["failover"]:
                self.check("H3" if h.get("accept_loss") else "H1", int(h["point"]["u"]) >= secured, f"{secured} was shown as secured, but U is {h['point']['u']}")
        for c in self.of["command"]:
            verb = c["argv"][1]
            said = (c["out"] or [{}])[0]
            if verb in ("switchover", "failover") and c["rc"] == 0 and said.get("timeline") and not said.get("dry_run"):
                sites = c["argv"][3:4] if c["argv"][2] == "--to" else SITES
                self.check("H11", any(h["to"] in sites and h["point"]["number"] == said["point"] for h in self.swaps), f"no handoff matches {c}")
                self.check("B11" * (verb == "switchover"), c["at"] - c["began"] < 60, f"too slow: {c}")
            if verb in ("verify", "restore") and c["rc"] != -9 and "--at" not in c["argv"]:
                self.check("A5" if verb == "verify" else "A1", c["rc"] == 0, f"{c}")
        acks = {site: sorted(w["acked"] for w in self.acked if w["site"] == site) for site in SITES}
        for s in (s for s in self.of["status"] if s["verdict"] == "primary lost"):
            seconds = range(int(s["began"]) - 1, int(s["at"]) + 2)
            self.check("H4", any(bisect.bisect(acks[s["primary"]], t) == bisect.bisect(acks[s["primary"]], t + 1) for t in seconds), f"it took writes throughout: {s}")

    def stories(self):
        for seen in self.of["primary"]:
            self.check(seen["promise"], not seen["closed"], f"{seen['because']}, but {seen['closed']} of {seen['site']} take no writes")
        for seen in self.of["joined"]:
            self.check("H6 L11", seen["kept"] or seen["listed"], f"a write on the new node {seen['node']} is neither kept nor listed")
        for seen in self.of["retired"]:
            self.check("H10 L11", seen["done"], f"the retirement of {seen['node']} could not be finished")
            self.check("F3 L11", not (seen["done"] and seen["written"]), f"a retired node takes writes: {seen}")
        for h in self.swaps:
            outline = not h.get("deadline_ns") and not h.get("target")  # All that a rebuild of etcd leaves of a handoff.
            if h["kind"] != "failover" or outline or h.get("course") == "back":
                continue
            # A failover is placed in its round by the first time that it was listed.
            this_round, end = self.round_of(h["at"])
            u = int(h["point"]["u"])
            excuses = "failover .*--point|(old|empty)-disk|drop-slot|-etcd|recopy|move-leader"
            if not self.faults(excuses, this_round["at"], end) and "join" not in this_round["kinds"]:
                self.check("B9", not h.get("fork"), f"the failover of epoch {h['epoch']} went back from {h.get('fork')} to {h['point']['number']}, with no disk lost")
            for late in (e for e in self.of["late"] if e["words"].startswith("failover") and this_round["at"] < e["at"] < end):
                since = [n for n, m in self.markers.items() if (late["asked"] + late["step"]) * 1e6 < m["u"] and u < m["u"] and n < (h.get("fork") or 0)]
                self.check("B9", not since, f"a late yes gave up {len(since)} sync points that were published after the question")
            for lost in (e for e in self.of["region_lost"] if this_round["at"] < e["at"] < end and e["site"] == h["from"]):
                age = lost["at"] + self.step(lost["at"] - 15) - u / 1e6
                self.check("H1 L11", age < 5 or h.get("accept_loss"), f"while a node joined, a failover gave up {age:.1f} s of writes unasked")

    def catalogs(self):
        for seen in self.of["sequence"]:
            self.check("H9", seen["next"] > seen["highest"], f"a sequence is behind its table: {seen}")
        for seen in self.of["retry"]:
            self.check("S5", seen["told"] is None or seen["told"] >= seen["paid"], f"a retry was told a timestamp from before its payment: {seen}")
        for seen in self.of["catalog"]:
            caps = self.caps(seen["epoch"], sys.maxsize)
            before = lambda what: [e for e in self.of[what] if e["node"] == seen["node"] and e["at"] < seen["at"]]
            kept = lambda what: [e for e in before(what) if e["acked"] and 0 < e["acked"][0] <= caps.get(self.reign(e["acked"][1]), 0)]
            for sent in (e for e in self.of["halves"] if seen["node"] in e["nodes"] and e["at"] < seen["at"]):
                if sent.get("kind") in BAD_TICKETS:
                    self.check("S14", not sent["acked"] and sent["key"] not in seen["halves"], f"a bad ticket committed something on {seen['node']}: {sent}")
                if sent["acked"]:
                    due = sent["acked"][0] <= caps.get(self.reign(sent["acked"][1]), 0)
                    self.check("S9", (sent["key"] in seen["halves"]) == due, f"{seen['node']} {'lacks' if due else 'holds'} its half of {sent}")
            for made in kept("table"):
                self.check("S12 O3", made["value"] in seen["tables"], f"the table of {made} is not on the primary of epoch {seen['epoch']}")
            for last in kept("password")[-1:]:
                allowed = [e["value"] for e in before("password") if e["at"] >= last["at"]]
                self.check("O3", seen["password"] in allowed, f"the password of {last} is {seen['password']} in epoch {seen['epoch']}")

    def reports(self):
        for report in self.of["report"]:
            caps = self.caps(report["epoch"], sys.maxsize)
            listed = set()
            lines = report["lines"]
            old = max(r for r in range(max(caps)) if self.swaps[r]["from"] == report["standby"])
            where = f"the report of {report['standby']} in epoch {report['epoch']}"
            self.check("H6", [x["ts"] for x in lines] == sorted(x["ts"] for x in lines), f"{where} is out of order")
            for line, key in ((x, key) for x in lines for key in x["log"]):
                w = self.parts[line["node"]].get(key, [dict(outcome="refused")])[0]
                listed.add((line["node"], key))
                if w["outcome"] == "unknown" and w["reign"] in caps:
                    w["out"] = max(w["out"], caps[w["reign"]])
                    w["sighted"] = True
                self.check("H6", w["outcome"] == "unknown" or w["outcome"] == "acked" and w["ts"] > caps.get(w["reign"], 0) and
                           (line["folded"] or line["ts"] == w["ts"] and line["hot"] == [key]), lambda: f"{where} has {line} for {w}")
            for node in self.start["nodes"]:
                if not report["discarded"] and "nothing is known" not in report["recopied"].get(node, ""):
                    lost = [key for ts, key in self.sure[node, old] if ts > caps.get(old, 0)]
                    unlisted = [key for key in lost if (node, key) not in listed]
                    self.check("H6", not unlisted, f"{where} lacks {len(unlisted)} of {len(lost)} lost writes of {node}, such as {unlisted[:5]}", len(lost))

    def verdict(self):
        if not self.acked or not any("keys" in r for r in self.of["read"]):
            raise CannotJudge("nothing was written, or nothing read")
        for part in (self.reports, self.reads, self.ledger, self.fence, self.handovers, self.stories, self.catalogs,
                     self.more, self.plain_reads, self.order, self.safeguards, self.secrets, self.going_on, self.protected, self.answers, self.instants):
            part()
        doubt = None
        for r in self.of["recovered"]:
            failed = [c for c in self.faults("^tidemark-lab", self.round_of(r["at"])[0]["at"], r["at"]) if c["rc"]]
            if failed and not r["ok"]:
                doubt = f"the lab did not recover, but a step of its own had failed: {failed[0]}"
            else:
                self.check("L1", r["ok"], f"not healthy after 100 s: {r.get('status')}")
        for c in self.of["crashed"]:
            # PostgreSQL and etcd may end when their own disk fails. An agent or a coordinator may not.
            harmed = {name for e in self.of["bad_disk"] if c.get("ended") and self.round_of(c["at"])[0]["at"] < e["at"] < c["at"] for name in e["machines"]}
            died = [p for p in c["processes"] if not (p.startswith(("server:", "etcd:")) and p.split(":")[-1] in harmed)]
            self.check("L4", not died, f"{died}")
        outcomes = collections.Counter(w["outcome"] for w in self.of["write"])
        drawn = collections.Counter(k for r in self.of["round"] for k in r["kinds"])
        undrawn = [k for k in (*FAULTS, *STORIES, *EXTRAS) if k in self.start["kinds"] and k not in drawn]
        return dict(seed=self.start["seed"], doubt=doubt, violations=sum(self.broken.values()), not_known=dict(self.broken - self.known), apart=+self.apart, **outcomes,
                    faults=drawn, undrawn=undrawn, handoffs=collections.Counter(h["kind"] for h in self.swaps),
                    oddities=collections.Counter(w["oddity"] for w in self.of["write"] if "oddity" in w),
                    chores=collections.Counter(w["chore"] for w in self.acked if "chore" in w),
                    pauses=collections.Counter(w["paused"] for w in self.acked if "paused" in w),
                    takeover_seconds=[round(e["took"], 1) for e in self.of["takeover"]],
                    points=len(self.markers), points_read=len({r["point"] for r in self.of["read"] if "keys" in r}),
                    promises={p: dict(tested=self.tested[p], violated=self.broken[p]) for p in sorted(self.tested, key=lambda p: (p[0], int(p[1:])))})


# ---------------------------------------------------------------- Proof that the judge can fail

def self_test(record, Judge):
    """Spoils a sound record, which must have a switchover and then a failover that lost writes, in one way at a time."""
    def spoil(promise, what, choose, change, every=False, added=()):
        spoiled = [*json.loads(text), *added]
        for event in [e for e in spoiled if e["what"] == what and choose(e)][0 if every else -1:]:
            change(event)
        judge = Judge(spoiled)
        judge.verdict()
        print(f"{promise}, by a spoiled {what}: {'caught' if judge.broken[promise] > sound.broken[promise] else 'MISSED'}", file=sys.stderr)
        return judge.broken[promise] > sound.broken[promise]

    text = json.dumps(record)
    sound = Judge(json.loads(text))
    sound.verdict()
    if [h["kind"] for h in sound.swaps] != ["switchover", "failover"]:
        raise CannotJudge("the history does not have the two handoffs")
    switch, fail = sound.swaps
    u = int(fail["point"]["u"])
    exact = sound.of["instant"][0]["ts"]
    any_one = lambda e: True
    acked = lambda epoch, test=any_one: lambda w: w["outcome"] == "acked" and w["parts"][0]["epoch"] == epoch and test(w)
    at, restored = (lambda e, source=source: e["source"] == source and e.get("keys") for source in ("at", "restore"))
    first = next(w for w in sound.acked if len(w["parts"]) == 2)
    newest = sound.acked[-1]["parts"][0]
    usurped = [w for w in sound.acked if [p["server"] for p in w["parts"]] == ["east-n0-a"]][10]
    move = dict(what="command", argv=["tidemark-lab", "fault", "move-leader", "east-n0"], began=0, at=usurped["acked"] + 1, rc=0, out=[])
    lose = lambda e: e["keys"][0].__setitem__(0, e["keys"][0][0] + 1)
    drop_first = lambda w: w.update(outcome="unknown") or w["parts"][1].update(key=-1)
    return spoil, all([
        spoil("B1", "read", at, lose), spoil("B1", "read", at, lambda e: e["groups"].update({"3": "0"})),
        spoil("B1", "write", acked(1), lambda w: w.update(ts=first["ts"])), spoil("B12", "read", restored, lambda e: e.update(sum=e["sum"] + 1)),
        spoil("S11", "read", at, lambda e: e["groups"].update({"0": "0"})), spoil("H9", "read", at, lambda e: e.update(distinct=e["rows"] - 1)),
        spoil("S3", "write", acked(1), lambda w: w.update(outcome="refused")), spoil("S1", "write", lambda w: w.get("ts") == first["ts"], drop_first),
        spoil("B8", "write", acked(switch["epoch"]), lambda w: w["parts"][0].update(key=-1)),
        spoil("B9", "handoff", lambda h: h["epoch"] == fail["epoch"] and "point" in h, lambda h: h["point"].update(u=u - 500000), every=True),
        spoil("B3", "marker", lambda m: m["source"] == "follow", lambda m: m.update(u=1)),
        spoil("B5", "listed", any_one, lambda e: e["numbers"].pop(9)), spoil("B5", "marker", lambda m: m["source"].startswith(SITES), lambda m: m.update(checksum="0")),
        spoil("B6", "write", acked(fail["epoch"]), lambda w: w.update(sent=w["sent"] + 30, acked=w["acked"] + 30)),
        spoil("B7", "write", acked(2), lambda w: w.update(stated=1)), spoil("O3", "write", acked(1, lambda w: w["parts"][0]["ver"] > 1), lambda w: w["parts"][0].update(ver=1)),
        spoil("H1", "status", lambda s: s.get("epoch") == fail["epoch"], lambda s: s.update(secured=u + 1)),
        spoil("H6", "report", any_one, lambda e: e["lines"].pop(len(e["lines"]) // 2)),
        spoil("H6", "report", any_one, lambda e: e["lines"][0]["log"].append(next(p["key"] for p in first["parts"] if p["node"] == e["lines"][0]["node"]))),
        spoil("H9", "sequence", any_one, lambda e: e.update(next=e["highest"])),
        spoil("O3", "catalog", any_one, lambda e: e.update(password=None)),
        spoil("S12", "password", lambda e: e["acked"][1] == 1, lambda e: e.update(what="table")),
        spoil("B9", "handoff", lambda h: h["epoch"] == fail["epoch"] and "point" in h, lambda h: h.update(fork=10**6), every=True),
        spoil("H10", "catalog", any_one, lambda e: e.update(what="primary", promise="H10", because="", site="east", closed=["n0"])),
        spoil("L11", "catalog", any_one, lambda e: e.update(what="joined", kept=False, listed=False)),
        spoil("S5", "catalog", any_one, lambda e: e.update(what="retry", paid=2, told=1)),
        spoil("S9", "password", lambda e: e["acked"][1] == 1, lambda e: e.update(what="halves", key=1, nodes=[e["node"]])),
        spoil("F3", "catalog", any_one, lambda e: e.update(what="retired", done=True, written=["east"])),
        spoil("F7", "offered", lambda e: e["sent"] < first["acked"] + 3, lambda e: e.update(server="west-n0-a")),
        spoil("A2", "catalog", any_one, lambda e: e.update(what="damage", rc=0, name="", said="")),
        spoil("S14", "catalog", lambda e: e["epoch"] == 2, lambda e: e.update(what="halves", kind="used-ticket", key=1, nodes=[e["node"]], acked=[1, 1])),
        spoil("S13", "write", acked(fail["epoch"]), lambda w: w.update(ts=min(x["ts"] for x in sound.acked if x["reign"] == 1))),
        spoil("S16", "plain", lambda e: e["keys"], lose),
        spoil("S16", "catalog", any_one, lambda e: e.update(what="bulk", rows=BULK_ROWS, lowest="1", highest="2")),
        spoil("F9", "catalog", any_one, lambda e: e.update(what="woken", server="east-n0-a", began=0)),
        spoil("F11", "catalog", any_one, lambda e: e.update(what="stray", error=None)),
        spoil("F10", "catalog", any_one, lambda e: e.update(what="last_commit", at=0, node=newest["node"], key=newest["key"])),
        spoil("R1", "catalog", any_one, lambda e: e.update(what="foretold", planted=False, codes=[], ready=True, dry=0, real=4)),
        spoil("L16", "catalog", any_one, lambda e: e.update(what="window", promise="L16", nodes=["n0"], writable=False, began=0)),
        spoil("L5", "catalog", any_one, lambda e: e.update(what="window", promise="L5", nodes=["n0"], writable=True, began=e["at"])),
        spoil("E4", "restored_password", lambda e: not e["secrets"], lambda e: e.update(password="md5")),
        spoil("E5", "restored_password", lambda e: e["secrets"], lambda e: e.update(password="md5")),
        spoil("S10", "write", acked(1), lambda w: w.update(ts=w["ts"] - 10**7)),
        spoil("S15", "write", lambda w: w.get("ts") == first["ts"], lambda w: w.update(paused="committed", error="42704", epoch=10**6, at=0)),
        *(spoil(promise, "catalog", any_one, lambda e: e.update(what="progress", promise=promise, of="", because="", goal=2, reached=1))
          for promise in ("S15", "L12", "H17")),
        spoil("S17", "plain", lambda e: e["at"] < first["acked"] + 3, lambda e: e.update(published=switch["point"]["number"])),
        spoil("S22", "write", lambda w: "chore" in w, lambda w: w.update(chore="large") or w["parts"][0].update(heavy="1:1"), every=True),
        spoil("S20", "write", lambda w: "chore" in w, lambda w: w.update(chore="drop") or w["parts"][0].update(heavy="1:1"), every=True),
        spoil("B12", "read", restored, lambda e: e.update(heavy="1:1")),
        spoil("H17", "catalog", any_one, lambda e: e.update(what="dead_machine", rc=0, point=fail["point"]["number"], secured=u + 1)),
        spoil("L6", "catalog", any_one, lambda e: e.update(what="spent_lease", rc=0, took=LEASE + 0.3)),
        spoil("F4", "write", lambda w: w.get("ts") == usurped["ts"], lambda w: w["parts"][0].update(server="east-n0-b"), added=[move]),
        spoil("M1", "write", acked(fail["epoch"], lambda w: w["ts"] > u), lambda w: w.update(max_loss=0, unprotected=False)),
        spoil("M2", "write", acked(fail["epoch"]), lambda w: w.update(max_loss=2, unprotected=False, ts=u + 2 * 10**6 + 1)),
        spoil("M5", "write", acked(1), lambda w: w.update(max_loss=0, unprotected=True)),
        spoil("R4", "handoff", lambda h: h["epoch"] == fail["epoch"], lambda h: h.update(automatic=True), every=True),
        *(spoil(promise, "answer", any_one, lambda e: e.update(promise=promise, got=None)) for promise in ("R3", "R1", "R5", "R7", "A10")),
        spoil("R9", "read", at, lambda e: e.update(source="paused") or lose(e)),
        spoil("S17", "plain", lambda e: e["at"] < first["acked"] + 3, lambda e: e.update(published=switch["point"]["number"], promise="S17")),
        spoil("A9", "read", lambda e: e.get("ts") == exact, lambda e: e.update(ts=exact - 1), every=True),
        spoil("A9", "instant", lambda e: e["ts"] == exact, lambda e: e.update(rc=4)),
        spoil("A9", "instant", lambda e: e["ts"] == exact, lambda e: e.update(verified=1, said="")),
        spoil("A9", "instant", lambda e: e["ts"] == exact - 1, lambda e: e.update(verified=0)),
        spoil("A11", "read", lambda e: e["source"] == "drill", lose),
        spoil("E1", "secrets", any_one, lambda e: e.update(exposed=["a segment"])), spoil("E3", "secrets", any_one, lambda e: e.update(old_keys=["n0"])),
        spoil("L1", "recovered", any_one, lambda e: e.update(ok=False))])
