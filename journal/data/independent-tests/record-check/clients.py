"""More clients of record-check. Each kind runs as a process of its own, until its input ends, and writes a line of JSON for all that it sees.

fresh   reads the hottest accounts plainly on every server, many times a second, and also while that server is frozen
shapes  migrates some tables and moves a shard that is being written, and reads them on every server: at once, under old snapshots, at points
feed    follows the whole feed and a filtered one, which are killed and resumed
spans   reads a span of the feed by its points, and a part of that by --since and --until
"""
import contextlib, datetime, json, os, random, subprocess, sys, threading, time
from pathlib import Path

sys.dont_write_bytecode = True
from transfers import Conn, Failed, REFUSALS, books

HOT = 3  # The accounts that are read.
CALM, WILD = ("calm", "calm_big"), ("wild", "wild_big")  # PostgreSQL itself keeps old snapshots whole only through the changes to the first.
ROVER = "shard_8000"
shapes = lambda node: f"shard_3{int(node[1:]):03}"
size = lambda item: 3500 if item.endswith("big") else 40  # On either side of tidemark.small_table_size.
COLUMNS = "(id int NOT NULL, v int NOT NULL, pad text, note varchar(10) NOT NULL DEFAULT '')"
fill = lambda t, item, key: f"INSERT INTO {t} (id, v, pad) SELECT i, (i + {key}) % 1000, repeat(md5(i::text), 10) FROM generate_series(1, {size(item) + key % 7}) i"
COINS = "CREATE SCHEMA {0}; CREATE TABLE {0}.coins (id int PRIMARY KEY, ver bigint, last bigint, before bigint); INSERT INTO {0}.coins SELECT i, 0, 0, 0 FROM generate_series(0, 9) i"


def schema(node):
    s = shapes(node)
    sql = [f"CREATE SCHEMA {s}; CREATE TABLE {s}.registry (item text PRIMARY KEY, ver bigint, last bigint, rows bigint, total bigint)",
           f"CREATE TABLE {s}.made_0 (v int); INSERT INTO {s}.registry VALUES ('made', 0, 0, 0, 0)",
           f"CREATE FUNCTION {s}.hottest() RETURNS json LANGUAGE plpgsql STABLE AS 'BEGIN RETURN ({hottest(node)}); END'"]
    for item in CALM + WILD:
        sql += [f"CREATE TABLE {s}.{item} {COLUMNS}; ALTER TABLE {s}.{item} ADD CONSTRAINT {item}_pkey PRIMARY KEY (id)", fill(f"{s}.{item}", item, 0),
                f"INSERT INTO {s}.registry SELECT '{item}', 0, 0, count(*), sum(v) FROM {s}.{item}"]
    return "; ".join(sql + [COINS.format(ROVER)] * (node == "n0"))


def hottest(node):
    return f"SELECT json_agg(json_build_array(id, ver, last)) FROM {books(node)}.accounts WHERE id < {HOT}"


def migration(s, item, key, ver, last, rnd):
    """Its name and its SQL."""
    t, c = f"{s}.{item}", f"c{rnd.randrange(2)}"
    if item == "made":
        made = f"AS SELECT i + {key % 1000} v FROM generate_series(1, 20) i"
        return rnd.choice([("create", f"CREATE TABLE {t}_{key} {made}; DROP TABLE {t}_{last}"), ("rename", f"ALTER TABLE {t}_{last} RENAME TO made_{key}"),
                           ("stage", f"CREATE TABLE {s}.next {made}; ALTER TABLE {s}.next RENAME TO made_{key}; DROP TABLE {t}_{last}")])
    touch = f"UPDATE {t} SET v = v + 1 WHERE id % 50 = {key % 30}"
    key_it = f"ALTER TABLE {t} ADD CONSTRAINT {item}_pkey PRIMARY KEY (id)"
    name, sql = rnd.choice([
        ("update", touch), ("refill", f"DELETE FROM {t}; {fill(t, item, key)}"), ("add", f"ALTER TABLE {t} ADD IF NOT EXISTS {c} int DEFAULT {key % 1000}"),
        ("add-long", f"ALTER TABLE {t} ADD IF NOT EXISTS {c} text DEFAULT repeat('x', 520)"), ("drop", f"ALTER TABLE {t} DROP IF EXISTS {c}"),
        ("drop", f"ALTER TABLE {t} DROP IF EXISTS {c}"), ("widen", f"ALTER TABLE {t} ALTER note TYPE varchar({11 + ver})"), ("cluster", f"CLUSTER {t} USING {item}_pkey"),
        ("rename", f"ALTER TABLE {t} RENAME TO {item}_was; UPDATE {t}_was SET v = v + 1 WHERE id = 1; ALTER TABLE {t}_was RENAME TO {item}"),
        ("index", f"DROP INDEX IF EXISTS {t}_v; CREATE INDEX {item}_v ON {t} (v)"),
        ("rekey", f"ALTER TABLE {t} DROP CONSTRAINT {item}_pkey, ADD CONSTRAINT {item}_pkey PRIMARY KEY (id{rnd.choice(['', ', note'])})"),
    ] if item in CALM else [
        ("truncate", f"TRUNCATE {t}; {fill(t, item, key)}"), ("retype", f"ALTER TABLE {t} ALTER v TYPE {rnd.choice(['int', 'bigint', 'numeric'])}"),
        ("rewrite", f"ALTER TABLE {t} ALTER v TYPE {rnd.choice(['int', 'bigint'])} USING v + 1"),
        ("volatile", f"ALTER TABLE {t} DROP IF EXISTS {c}, ADD {c} float8 DEFAULT random()"),
        ("recreate", f"DROP TABLE {t}; CREATE TABLE {t} {COLUMNS}; {fill(t, item, key)}; {key_it}"),
        ("swap", f"CREATE TABLE {s}.staged {COLUMNS}; {fill(s + '.staged', item, key)}; DROP TABLE {t}; ALTER TABLE {s}.staged RENAME TO {item}; {key_it}")])
    return name, "; ".join(rnd.choice([[sql, touch], [sql, touch], [touch, sql]]))


class Client:
    def __init__(self, lab, out, seed, start, count, first, kinds):
        self.lab, self.seed, self.first, self.kinds = lab, seed, int(first), kinds.split(",")
        self.now = lambda: float(start) + time.monotonic()
        self.servers = [s for s in json.loads(Path(lab, "lab.json").read_text())["servers"] if int(s["node"][1:]) < int(count)]
        self.names = {int(s["conninfo"].split("port=")[1].split()[0]): s["name"] for s in self.servers}
        self.nodes = sorted({s["node"] for s in self.servers})
        self.file, self.lock, self.stop = open(out, "w"), threading.Lock(), threading.Event()
        self.threads, self.children, self.made = [], {}, {}

    def note(self, what, **fields):
        line = json.dumps(dict(dict(what=what, at=self.now(), step=time.time() - self.now()), **fields), separators=(",", ":"))
        with self.lock:
            print(line, file=self.file, flush=True)

    def spawn(self, work, *args):
        def guarded():
            try:
                work(rnd, *args)
            except Exception:
                self.note("client_failed", why=__import__("traceback").format_exc())
        rnd = random.Random(f"{self.seed}/{work.__name__}/{len(self.threads)}")
        self.threads.append(threading.Thread(target=guarded, daemon=True))
        self.threads[-1].start()

    def leader(self, conns, node):
        if node not in conns or conns[node].c.closed:
            ports = [str(p) for p in self.names if f"-{node}-" in self.names[p]]
            conns[node] = Conn(f"host={','.join(['127.0.0.1'] * len(ports))} port={','.join(random.sample(ports, len(ports)))} "
                               "user=app dbname=postgres sslmode=disable target_session_attrs=read-write")
        return conns[node]

    def ask(self, what, server, held, work, role="conninfo", **seen):
        """Notes what work(conn, seen) finds, or its error. Gives whether the server answered."""
        try:
            if not held or held[0].c.closed:
                held[:] = [Conn(server[role])]
            seen["began"] = self.now()
            work(held[0], seen)
        except Failed as e:
            if not e.state:
                return time.sleep(0.1)
            seen.update(error=str(e), at=self.now())
            with contextlib.suppress(Failed):
                held[0].run("ROLLBACK")
        self.note(what, server=server["name"], node=server["node"], **seen)
        return "error" not in seen

    # ------------------------------------------------------------ Plain reads

    def fresh(self):
        for server in self.servers:
            busy = [None]
            self.spawn(self.glancer, server, busy)
            for delay in (1.5, 4, 8, 15):
                self.spawn(self.latecomer, server, busy, delay)

    def glance(self, rnd, server, held):
        def work(conn, seen):
            sql = hottest(server["node"])
            if seen["form"] == "head":
                head, replica = conn.run("SELECT coalesce(max(number), 0), pg_is_in_recovery() FROM tidemark.sync_points")[0]
                return seen.update(head=int(head), replica=replica == "t")
            if seen["form"] == "sequence":
                s = books(server["node"])
                last = rnd.choice([f"SELECT last_value FROM {s}.moves_serial_seq", f"SELECT last_value FROM pg_sequences WHERE (schemaname, sequencename) = ('{s}', 'moves_serial_seq')"])
                highest, shown = conn.run(f"SELECT coalesce(max(serial), 0), coalesce(({last}), 0) FROM {s}.moves")[0]
                self.note("judged", promise="S23", ok=int(shown) >= int(highest), why=f"{server['name']} has the id {highest}, and {last} gave {shown}")
                seen["form"], seen["began"] = "plain", self.now()
            if seen["form"] in ("copy", "dump"):
                t = books(server["node"]) + ".accounts"
                try:
                    p = subprocess.run(["psql", "-XqAt", "-v", "VERBOSITY=verbose", "-d", server["conninfo"], "-c", f"COPY {t} TO STDOUT"] if seen["form"] == "copy" else
                                       ["pg_dump", "-a", "-t", t, "-d", server["conninfo"]], capture_output=True, text=True, timeout=40)
                except subprocess.TimeoutExpired:
                    raise Failed(None, "no answer")
                if p.returncode:
                    raise Failed(None, p.stderr)
                rows = [[int(v) for v in line.split("\t")] for line in p.stdout.splitlines() if line.count("\t") == 4]
                return seen.update(rows=[[r[0], r[2], r[3]] for r in rows if r[0] < HOT], replica=conn.run("SELECT pg_is_in_recovery()")[0][0] == "t")
            if seen["form"] == "prepared" and not hasattr(conn, "prepared"):
                conn.run(f"DEALLOCATE ALL; PREPARE hottest AS SELECT ({sql}), pg_is_in_recovery()")
                conn.prepared, seen["began"] = True, self.now()
            plain = f"SELECT ({sql}), pg_is_in_recovery()"
            (rows, replica), *_ = conn.run({
                "plain": plain, "prepared": "EXECUTE hottest", "function": f"SELECT {shapes(server['node'])}.hottest(), pg_is_in_recovery()",
                "late": f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT WHERE false; {plain}; COMMIT", "held": f"DECLARE h CURSOR WITH HOLD FOR {plain}; FETCH h; CLOSE h",
                "cursor": f"BEGIN; DECLARE c CURSOR FOR {plain}; FETCH c; COMMIT", "snapshot": f"BEGIN ISOLATION LEVEL REPEATABLE READ; {plain}; COMMIT",
                "xml": f"SELECT (xpath('//r/text()', query_to_xml('SELECT ({sql}) r', false, false, '')))[1], pg_is_in_recovery()"}[seen["form"]])
            seen.update(rows=json.loads(rows or "[]"), replica=replica == "t")
        return self.ask("glance", server, held, work, form=rnd.choice(["copy", "dump"]) if rnd.random() < 0.01 else rnd.choice(["plain"] * 5 + ["prepared"] * 4 + ["sequence", "function", "cursor", "snapshot", "late", "held", "xml", "head", "head"]))

    def glancer(self, rnd, server, busy):
        held = []
        while not self.stop.is_set():
            time.sleep(rnd.uniform(0.4, 1.5) if rnd.random() < 0.004 else rnd.uniform(0, 0.06))  # After a rest its permit has ended.
            busy[0] = self.now()
            answered = self.glance(rnd, server, held)
            busy[0] = None
            time.sleep(0 if answered else 0.02)

    def latecomer(self, rnd, server, busy, delay):
        """Sends a read to a server that has been silent for so long. If that is frozen, the read is the first thing that it does on waking."""
        held, fired, last = [], None, 0
        while not self.stop.wait(0.25):
            since = busy[0]
            if since and since != fired and self.now() - since > delay or not since and self.now() - last > 4:
                fired, last = since, self.now()
                self.glance(rnd, server, held)

    # ------------------------------------------------------------ Migrations, and a shard that moves

    def shapes(self):
        if "shapes" in self.kinds:
            for node in self.nodes:
                self.spawn(self.migrator, node)
            for server in self.servers:
                self.spawn(self.shape_reader, server)
                self.spawn(self.early_reader, server)
        if "rover" in self.kinds:
            for work in (self.coin_writer, self.mover, self.coin_reader):
                self.spawn(work)

    def commit(self, conn, w, work):
        """Notes one transaction on one node. work(w) gives its epoch."""
        w.update(server=self.names[conn.port], began=self.now(), outcome="refused")
        try:
            w["epoch"] = int(work(w) or 0)
            w.update(sent=self.now(), outcome="unknown")
            ts, epoch = conn.run("COMMIT; SELECT tidemark.last_commit_ts(), tidemark.current_epoch()")[-1]
            w.update(acked=self.now(), ts=int(ts), outcome="acked", epoch=w["epoch"] or int(epoch or 0))
        except Failed as e:
            w["error"] = str(e)
            if w["outcome"] == "unknown" and e.state in REFUSALS and "COMMIT" not in e.tags:
                w["outcome"] = "refused"
            with contextlib.suppress(Failed):
                conn.c.close() if e.state == "25006" else conn.run("ROLLBACK")
        if "ver" in w or "sent" in w:
            self.note("version", **w)
        return w["outcome"] == "acked"

    def migrator(self, rnd, node):
        def work(w):
            t = f"{s}.{w['item']}" + f"_{w['key']}" * (w["item"] == "made")
            before = w["before"] = [int(v) for v in conn.run(f"BEGIN; SELECT ver, last, rows, total FROM {s}.registry WHERE item = '{w['item']}'")[0]]
            w["op"], sql = migration(s, w["item"], w["key"], before[0], before[1], rnd)
            ver, rows, total, epoch = conn.run(f"""{sql}; UPDATE {s}.registry SET ver = ver + 1, last = {w['key']}, (rows, total) = (SELECT count(*), coalesce(sum(v), 0) FROM {t})
                WHERE item = '{w['item']}' RETURNING ver, rows, total, tidemark.current_epoch()""")[-1]
            w.update(ver=int(ver), after=[int(rows), int(total)])
            return epoch

        conns, key, s = {}, (int(node[1:]) + 1) * 10**6, shapes(node)
        while not self.stop.wait(rnd.uniform(0.1, 1.4)):
            if random.Random(f"{self.seed}/{int(self.now() / 20)}").random() < 0.35:  # So that some failovers lose no migration.
                continue
            with contextlib.suppress(Failed):
                conn, key = self.leader(conns, node), key + 1
                w = dict(node=node, item=rnd.choice(["calm", "calm", "calm_big", "wild", "wild_big", "made", "made"]), key=key)
                if self.commit(conn, w, work) and w["item"] == "made":
                    self.made[node] = key

    def shape_reader(self, rnd, server):
        def work(conn, seen):
            item, d = seen["item"], None
            if seen["form"] == "point":
                found = conn.run(f"SELECT number, d FROM tidemark.sync_points WHERE number >= {self.first} ORDER BY number DESC OFFSET {rnd.choice([0, 0, 5, 50, 300])} LIMIT 1")
                if not found:
                    return
                seen["point"], d = map(int, found[0])
            of = lambda t: f"tidemark.at(NULL::{s}.{t}, {d})" if d else f"{s}.{t}"
            registry, table = f"SELECT ver, last, rows, total FROM {of('registry')} WHERE item = '{item}'", f"SELECT count(*), coalesce(sum(v), 0) FROM {of(item)}"
            if seen["form"] == "snapshot":
                found = conn.run(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {registry}")
                time.sleep(rnd.uniform(0, 2.5))
                found = [found[0] + conn.run(f"{table}; COMMIT")[0]] if found else conn.run("COMMIT")
            else:
                found = conn.run(f"SELECT * FROM ({registry}) r, ({table}) t")
            seen["found"] = [int(v) for v in found[0]] if found else []

        held, s = [], shapes(server["node"])
        while not self.stop.wait(rnd.uniform(0.02, 0.3)):
            self.ask("shape", server, held, work, item=rnd.choice(CALM + WILD), form=rnd.choice(["statement"] * 5 + ["point"] * 3 + ["snapshot"]))

    def early_reader(self, rnd, server):
        """Asks for a table from the moment that its creation was acknowledged, and reads nothing else."""
        def work(conn, seen):
            seen["found"] = [int(v) for v in conn.run(f"SELECT count(*), coalesce(sum(v), 0) FROM {shapes(server['node'])}.made_{seen['key']}")[0]]

        held, read, tries = [], 0, 0
        while not self.stop.wait(0.02 if tries < 60 else 0.25):
            if (key := self.made.get(server["node"], 0)) != read:
                read, tries = (key, 0) if self.ask("early", server, held, work, key=key) else (read, tries + 1)

    def coin_writer(self, rnd):
        def work(w):
            ver, before, epoch = conn.run(f"BEGIN; UPDATE {ROVER}.coins SET ver = ver + 1, before = last, last = {key} WHERE id = 0 RETURNING ver, before, tidemark.current_epoch()")[0]
            w.update(ver=int(ver), before=[int(ver) - 1, int(before)])
            return epoch

        conns, key, node = {}, 10**8, self.nodes[0]
        while not self.stop.wait(rnd.uniform(0, 0.1)):
            key += 1
            try:
                conn = self.leader(conns, node)
                if not self.commit(conn, dict(node="*", item="coins", key=key), work):
                    node = rnd.choice(self.nodes)
            except Failed:
                node = rnd.choice(self.nodes)

    def mover(self, rnd):
        """Moves the shard as docs/operating/fleet.md says."""
        conns = {}
        while not self.stop.wait(rnd.uniform(1, 12)):
            source, target = rnd.sample(self.nodes, 2)
            gid, step = f"move-{int(self.now() * 1000)}", "begun"
            try:
                a, b = self.leader(conns, source), self.leader(conns, target)
                if not a.run(f"SELECT 1 FROM pg_namespace WHERE nspname = '{ROVER}'"):
                    source, target, a, b = target, source, b, a
                a.run(f"SELECT FROM {ROVER}.coins LIMIT 0; DROP SCHEMA IF EXISTS moved CASCADE")
                b.run(f"DROP SCHEMA IF EXISTS moving, moved CASCADE; {COINS.format('moving')}")
                time.sleep(rnd.choice([0, 0.5]))
                row = a.run(f"BEGIN; LOCK {ROVER}.coins; SELECT ver, last, before FROM {ROVER}.coins WHERE id = 0; ALTER SCHEMA {ROVER} RENAME TO moved")[0]
                b.run(f"BEGIN; UPDATE moving.coins SET (ver, last, before) = ({', '.join(row)}) WHERE id = 0; ALTER SCHEMA moving RENAME TO {ROVER}")
                (name, home), (_, away) = rnd.sample([(source, a), (target, b)], 2)
                gid = f"tidemark:{name}:{gid}"
                ticket = away.run(f"PREPARE TRANSACTION '{gid}'; SELECT tidemark.ticket()")[0][0]
                step = "sent"
                ts = home.run(f"SELECT tidemark.decide('{gid}', '{ticket}'); COMMIT; SELECT tidemark.last_commit_ts()")[-1][0]
                step = "moved"
                away.run(f"COMMIT PREPARED '{gid}@{ts}'")
                a.run("DROP SCHEMA moved CASCADE")
            except Failed:
                for conn in conns.values():
                    conn.c.close()
            self.note("moved", source=source, target=target, reached=step)

    def coin_reader(self, rnd):
        """Reads the shard on one server of each node: plainly, or on all at one point."""
        def plainly(conn, seen):
            seen["found"] = [int(v) for v in conn.run(f"SELECT ver, last, (SELECT count(*) FROM {ROVER}.coins) FROM {ROVER}.coins WHERE id = 0")[0]]

        def at_point(conn, seen):
            if not point:
                found = conn.run(f"SELECT number, d FROM tidemark.sync_points WHERE number >= {self.first} ORDER BY number DESC OFFSET {rnd.choice([0, 5, 50, 300])} LIMIT 1")
                point.extend(map(int, found[0] if found else []))
            if point:
                has = conn.run(f"SELECT 1 FROM tidemark.tables_at({point[1]}) WHERE name = '{ROVER}.coins'")
                rows = has and json.loads(conn.run(f"SELECT json_agg(x) FROM tidemark.rows_at('{ROVER}.coins', {point[1]}) x")[0][0] or "[]")
                seen.update(point=point[0], found=[[int(r["ver"]), int(r["last"]), len(rows)] for r in rows if r["id"] == "0"][0] if rows else [0, 0, 0] * len(has))

        held = {s["name"]: [] for s in self.servers}
        while not self.stop.wait(rnd.uniform(0.05, 0.3)):
            site, work, point = rnd.choice(["east", "west"]), rnd.choice([plainly, at_point]), []
            for node in self.nodes:
                server = rnd.choice([s for s in self.servers if s["cluster"] == site and s["node"] == node])
                self.ask("coins", server, held[server["name"]], work, "admin_conninfo", form=work.__name__)

    # ------------------------------------------------------------ The feed

    def feed(self):
        self.spawn(self.follower, "whole")
        self.spawn(self.follower, "filtered")

    def spans(self):
        self.spawn(self.span_reader)

    def span_reader(self, rnd):
        """Reads a span of points, and then a part of it by its instants. The second must be just that part of the first."""
        def run(*words):
            p = subprocess.run(["bin/tidemark", "-c", self.lab + "/tidemark.yaml", *map(str, words)], capture_output=True, text=True, timeout=40)
            return p.returncode, [json.loads(line) for line in p.stdout.splitlines()], p.stderr[-400:]

        instant = lambda ts: f"{datetime.datetime(1970, 1, 1) + datetime.timedelta(microseconds=ts):%Y-%m-%dT%H:%M:%S.%f}Z"
        while not self.stop.wait(rnd.uniform(1, 4)):
            with contextlib.suppress(subprocess.TimeoutExpired, IndexError):
                newest = run("points", "--last", 1, "--json")[1][0]["number"]
                after = max(self.first, newest - rnd.choice([100, 300, 600, 3000]))
                to = min(newest, after + rnd.choice([100, 300]))
                rc, whole, err = run("feed", "--after-point", after, "--to-point", to, "--wait", "10s")
                commits = [x for x in whole if x["type"] == "commit"]
                if rc or len(commits) < 2 or any(x["type"] == "undo" for x in whole):
                    self.note("span_failed", after=after, to=to, rc=rc, err=err)
                    continue
                since, until = sorted(int(x["timestamp"]) + rnd.choice([-1, 0, 0, 1]) for x in rnd.sample(commits[1:-1] * 2 or commits, 2))
                words = ["feed", "--since", instant(since), "--until", instant(until), "--wait", "10s"]
                rc, part, err = run(*words)
                want, got = [x for x in commits if since <= int(x["timestamp"]) <= until], [x for x in part if x["type"] == "commit"]
                if rc:
                    self.note("span_failed", words=words, rc=rc, err=err)
                else:
                    self.note("judged", promise="C8", ok=want == got, why=f"{words} gave {len(got)} commits, and the points {after} to {to} have {len(want)} then: "
                              f"{str([x for x in want if x not in got][:1])[:300]} and {str([x for x in got if x not in want][:1])[:300]}")

    def filters(self, rnd):
        node = rnd.choice(self.nodes)
        tables = lambda *items: [word for item in items for word in ("--table", f"{shapes(node)}.{item}")]
        return rnd.choice([["--table", "accounts", "--key", f"id={rnd.randrange(HOT)}"], ["--shard", books(node)], ["--table", "accounts", "--format", "debezium"],
                           ["--shard", books(node), "--table", "accounts"]] + [["--shard", ROVER], ["--table", f"{ROVER}.coins"]] * ("rover" in self.kinds) +
                          [tables(*CALM), tables(*WILD), ["--shard", shapes(node)]] * ("shapes" in self.kinds))

    def follower(self, rnd, name):
        """Keeps what came before each line "point", as a consumer does, and goes on after that."""
        after, tidemark = self.first, ["bin/tidemark", "-c", self.lab + "/tidemark.yaml"]
        while not self.stop.is_set():
            flags = self.filters(rnd) * (name == "filtered")
            began, commits, undo = self.now(), [], None
            with open(f"{self.lab}/../feed-{name}.err", "w+") as err:
                child = self.children[name] = subprocess.Popen([*tidemark, "feed", "--follow", "--after-point", str(after), *flags], stdout=subprocess.PIPE, stderr=err)
                killer = threading.Timer(rnd.choice([1, 3, 8, 20, 45]) * rnd.uniform(0.7, 1.3), child.kill)
                killer.daemon = True
                killer.start()
                for line in (line for line in child.stdout if line.endswith(b"\n")):
                    x = json.loads(line)
                    if x.get("type") == "point":
                        self.note("fed", feed=name, flags=flags, after=after, undo=undo, point=x["number"], u=int(x["u"]), checksum=x["checksum"][-64:], commits=commits)
                        after, commits, undo = x["number"], [], None
                    elif x.get("type") == "undo":
                        undo = x["back_to"]
                    elif x.get("type") == "commit":
                        commits.append([int(x["timestamp"]), x["id"], outline(x["changes"])])
                    elif "op" in x:
                        source = x["source"]
                        if not commits or commits[-1][1] != source["txId"]:
                            commits.append([source["ts_us"], source["txId"], []])
                        commits[-1][2] += outline([dict(x, node=source["name"], schema=source["schema"], table=source["table"], op=x["op"])])
                killer.cancel()
                rc = child.wait()
                err.seek(0)
                self.note("feed_ended", feed=name, flags=flags, after=after, began=began, rc=rc, err=err.read()[-900:])
            if rc == 7:  # The manual says to load the rows of a later sync point.
                time.sleep(2)
                with contextlib.suppress(subprocess.TimeoutExpired, IndexError, ValueError):
                    newest = json.loads(subprocess.run([*tidemark, "points", "--last", "1", "--json"], capture_output=True, timeout=20).stdout.splitlines()[-1])["number"]
                    self.note("feed_skipped", feed=name, after=after, to=newest)
                    after = newest
            self.stop.wait(rnd.choice([0, 0, 0, 1, 3, 12]) if rc < 0 else 0.5)


def outline(changes):
    """What the judge needs of a commit's changes."""
    told = []
    for c in changes:
        node, s, t, op, before, after = c["node"], c.get("schema", ""), c.get("table", ""), c["op"], c.get("before") or {}, c.get("after") or {}
        if op == "schema":
            told += [["shape", node, x["table"], x.get("former_table"), "created" if x.get("created") else "dropped" if x.get("dropped") else None]
                     for x in c.get("tables", []) if x["schema"].startswith("shard_3")]
        elif t == "accounts":
            told.append(["account", node, *(int((after or before).get(k, -1)) for k in ("id", "ver")), int(before.get("last", -1)), *(int(after.get(k, -1)) for k in ("balance", "last"))])
        elif t in ("moves", "log") and op == "insert":
            told.append([t, node, int(after["key"])])
        elif t == "coins" and not s.startswith(("shard_9", "gone", "staged")):
            told.append(["coins", node, s, op, int(after.get("last", 0))])
        elif s.startswith("shard_3") and t == "registry":
            told.append(["registry", node, int(after["last"])])
        elif s.startswith("shard_3") and op == "truncate":
            told.append(["shape", node, t, None, "created"])
        elif s.startswith("shard_3"):
            if not told or told[-1][:3] != ["rows", node, t]:
                told.append(["rows", node, t, 0, 0])
            told[-1][3] += bool(after) - bool(before)
            told[-1][4] += int(after.get("v", 0)) - int(before.get("v", 0))
        elif t != "typed" and ["other", node, s, t] not in told:
            told.append(["other", node, s, t])
    return told


if __name__ == "__main__":
    client = Client(*sys.argv[2:])
    getattr(client, sys.argv[1])()
    sys.stdin.read()
    client.stop.set()
    for child in client.children.values():
        child.kill()
    end = time.monotonic() + 45
    for thread in client.threads:
        thread.join(max(end - time.monotonic(), 0))
    with client.lock:
        os._exit(0)
