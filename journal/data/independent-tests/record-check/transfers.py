"""The second load of record-check: small transfers between a few hot accounts on one to three nodes, committed in many ways.

It runs as a process of its own, and writes a line of JSON for each attempt. Every update returns the row's version and the transfer that
wrote it before, so that any state of a row names its whole history.
"""
import contextlib, json, os, random, select, socket, sys, threading, time
from pathlib import Path

import psycopg

sys.dont_write_bytecode = True
ACCOUNTS = 24
books = lambda node: f"shard_1{int(node[1:]):03}"
SCHEMA = """CREATE SCHEMA {s}; CREATE SEQUENCE {s}.gapless;
CREATE TABLE {s}.accounts (id int PRIMARY KEY, balance bigint NOT NULL, ver bigint NOT NULL, last bigint NOT NULL, before bigint NOT NULL);
INSERT INTO {s}.accounts SELECT i, 0, 0, 0, 0 FROM generate_series(0, %d) i;
CREATE TABLE {s}.moves (key bigint PRIMARY KEY, serial bigserial);
CREATE TABLE {s}.rates (id int PRIMARY KEY, rate int); INSERT INTO {s}.rates SELECT i, i FROM generate_series(1, 100) i;
CREATE TABLE {s}.typed (v int); INSERT INTO {s}.typed VALUES (0);
CREATE UNLOGGED TABLE {s}.scratch (id bigint); CREATE MATERIALIZED VIEW {s}.totals AS SELECT max(ver) AS ver FROM {s}.accounts;
CREATE FUNCTION {s}.book(k bigint, ids int[], amounts int[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE r {s}.accounts; told text := '';
BEGIN
    FOR i IN 1 .. cardinality(ids) LOOP
        UPDATE {s}.accounts SET balance = balance + amounts[i], ver = ver + 1, before = last, last = k WHERE id = ids[i] RETURNING * INTO STRICT r;
        told := told || format(',[%%s,%%s,%%s,%%s]', r.id, r.ver, r.before, r.balance);
    END LOOP;
    INSERT INTO {s}.moves VALUES (k);
    RETURN format('[%%s,%%s%%s]', coalesce(tidemark.current_epoch(), 0), pg_current_xact_id(), told);
END $$;
CREATE PROCEDURE {s}.book_and_commit(k bigint, ids int[], amounts int[], INOUT told text, INOUT ts bigint) LANGUAGE plpgsql AS $$
BEGIN told := {s}.book(k, ids, amounts); COMMIT; ts := tidemark.last_commit_ts(); END $$""" % (ACCOUNTS - 1)
FORMS = {  # How a transfer commits, and how often.
    "plain": 8, "receipt": 4, "serializable": 1, "repeatable": 1, "async": 2, "local": 1, "chain": 1, "savepoint": 1, "cancel": 1, "timeout": 1, "role": 1,
    "auto": 3, "procedure": 1, "message": 1, "bystander": 1, "hangup": 0.2}
ONE_NODE = {"auto", "procedure", "message"}
REFUSALS = ("25006", "40001", "TM001", "40P01", "55P03", "22023", "25P02")


class Failed(Exception):
    def __init__(self, state, message, tags=()):
        super().__init__(f"{state} {message}"[:200])
        self.state, self.tags = state, tags


class Conn:
    def __init__(self, conninfo):
        try:
            self.c = psycopg.connect(conninfo, autocommit=True, connect_timeout=2, options="-c lock_timeout=2s")
        except psycopg.Error as e:
            raise Failed(None, e)
        self.port = self.c.info.port
        self.notices = notices = []
        self.c.add_notice_handler(lambda n: notices.append((n.sqlstate, n.message_primary, n.message_detail)))

    def run(self, sql, params=None, types=None, meanwhile=None):
        """Gives the first row of each statement that has one."""
        pg, rows, tags, error = self.c.pgconn, [], [], None
        end = time.monotonic() + 40
        try:
            pg.send_query_params(sql.encode(), [str(p).encode() for p in params], types) if params else pg.send_query(sql.encode())
            if meanwhile:
                meanwhile()
            while True:
                while (unsent := pg.flush()) or pg.is_busy():
                    if not any(select.select([pg.socket], [pg.socket] * unsent, [], max(0, end - time.monotonic()))):
                        raise TimeoutError("no answer")
                    pg.consume_input()
                if (r := pg.get_result()) is None:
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
        if "ROLLBACK" in tags and sql.startswith(("COMMIT", "PREPARE")):
            raise Failed("25P02", "it was rolled back")
        return rows

    def hang_up(self):
        with socket.socket(fileno=os.dup(self.c.pgconn.socket)) as own:
            own.shutdown(socket.SHUT_RDWR)

    def receipt(self):
        return next((text.split(), detail) for state, text, detail in reversed(self.notices) if state == "TM000")


def transfer(key, conns, names, rnd, now, max_loss):
    form = rnd.choices(*zip(*((f, n) for f, n in FORMS.items() if f not in (ONE_NODE if len(conns) > 1 else {"bystander"}))))[0]
    home = rnd.choice(sorted(conns))
    asking = max_loss is not None and rnd.choice(sorted(conns))
    pick = lambda: min(int(rnd.paretovariate(0.8)) - 1, rnd.randrange(ACCOUNTS))
    ids = {n: sorted({pick() for _ in range(2)} | ({pick(), rnd.randrange(ACCOUNTS)} if len(conns) == 1 else set())) for n in conns}
    if form == "bystander":  # The home only decides.
        del ids[home]
        asking = asking and rnd.choice(sorted(ids))
    amounts = {n: [rnd.randrange(-99, 100) for _ in ids[n]] for n in ids}
    amounts[min(ids)][0] -= sum(map(sum, amounts.values()))
    w = dict(what="transfer", key=key, form=form, began=now(), outcome="refused", home=names[conns[home].port], parts={})
    if asking:
        w["max_loss"] = max_loss
    book = lambda n: f"{key}, '{{{','.join(map(str, ids[n]))}}}', '{{{','.join(map(str, amounts[n]))}}}'"

    def told(n, text):
        epoch, xid, *rows = json.loads(text)
        w["parts"][n].update(epoch=epoch, xid=xid, rows=rows)

    for n in ids:
        w["parts"][n] = dict(server=names[conns[n].port])
    for conn in conns.values():
        conn.notices.clear()
    h = conns[home]
    try:
        if form in ONE_NODE:
            s = books(home)
            if asking:
                h.run(f"SET tidemark.max_loss = '{max_loss}s'")
            w.update(sent=now(), outcome="unknown")
            if form == "procedure":
                (text, ts), = h.run(f"CALL {s}.book_and_commit({book(home)}, NULL, NULL)")
            elif form == "message":
                (text,), (ts,) = h.run(f"BEGIN; SELECT {s}.book({book(home)}); COMMIT; SELECT tidemark.last_commit_ts()")
            else:
                (text,), = h.run(f"SELECT {s}.book({book(home)})")
                ts = None
            w["acked"] = now()
            told(home, text)
            w["unprotected"] = any(n[0] == "TM002" for n in h.notices)
            w.update(ts=int(ts or h.run("SELECT tidemark.last_commit_ts()")[0][0]), outcome="acked")
            if asking:
                h.run("RESET tidemark.max_loss")
            return w
        begin = {"serializable": "BEGIN ISOLATION LEVEL SERIALIZABLE", "repeatable": "BEGIN ISOLATION LEVEL REPEATABLE READ", "role": "BEGIN; SET LOCAL ROLE app",
                 "async": "BEGIN; SET LOCAL synchronous_commit = off", "local": "BEGIN; SET LOCAL synchronous_commit = local"}.get(form, "BEGIN")
        for n, conn in sorted(conns.items()):
            sql = begin + f"; SET LOCAL tidemark.max_loss = '{max_loss}s'" * (n == asking)
            if n in ids:
                work = f"SELECT {books(n)}.book({book(n)})"
                told(n, conn.run(f"{sql}; SAVEPOINT a; {work}; ROLLBACK TO a; SAVEPOINT b; {work}" if form == "savepoint" else f"{sql}; {work}")[-1][0])
            else:
                conn.run(sql)
        gid, tickets, rest = f"tidemark:{home}:t{key}", [], [n for n in conns if n != home]
        for n in rest:
            if form == "receipt":
                conns[n].run(f"PREPARE TRANSACTION '{gid}'", [0], [20])
                tickets.append(conns[n].receipt()[1])
            else:
                tickets.append(conns[n].run(f"PREPARE TRANSACTION '{gid}'; SELECT tidemark.ticket()")[0][0])
        if form == "timeout":
            h.run(f"SET LOCAL statement_timeout = {rnd.choice([1, 2, 5, 50])}")
        if rest and form != "receipt":
            h.run(f"SELECT tidemark.decide('{gid}', {', '.join(map(repr, tickets))})")
        w.update(sent=now(), outcome="unknown")
        ts = None
        if form == "receipt":
            h.run("COMMIT", *(([0, gid, "{%s}" % ",".join(map(json.dumps, tickets))], [20, 25, 1009]) if rest else ([0], [20])))
            ts = h.receipt()[0][0]
        elif form == "cancel":
            h.run("COMMIT", meanwhile=lambda: time.sleep(rnd.choice([0, 0.001, 0.01, 0.05])) or h.c.cancel())
        elif form == "hangup":
            h.run("COMMIT", meanwhile=lambda: time.sleep(rnd.choice([0, 0.001, 0.05])) or h.hang_up())
        elif form == "chain":
            h.run("COMMIT AND CHAIN")
        else:
            h.run("COMMIT")
        w["acked"] = now()
        w["unprotected"] = any(n[0] == "TM002" for n in h.notices)
        w["warnings"] = [n[:2] for n in h.notices if not n[0].startswith("TM")]
        ts = ts or h.run("SELECT tidemark.last_commit_ts()")[0][0]
        if not ts:
            w["no_ts"] = True
            raise Failed(None, "no timestamp")
        w.update(ts=int(ts), outcome="acked")
        if form == "chain":
            h.run("ROLLBACK")
        for n in rest:
            if rnd.random() > 0.002:
                conns[n].run(f"COMMIT PREPARED '{gid}@{ts}'")
                w["parts"][n]["done"] = now()
    except Failed as e:
        w["error"] = str(e)
        if w["outcome"] == "unknown" and "acked" not in w and e.state in REFUSALS and "COMMIT" not in e.tags and form != "procedure":
            w["outcome"] = "refused"
        for conn in conns.values():
            with contextlib.suppress(Failed):
                conn.run("ROLLBACK; RESET tidemark.max_loss") if e.state != "25006" and form != "cancel" else conn.c.close()
    return w


def main(lab, out, seed, start, count, pause, protected):
    now = lambda: float(start) + time.monotonic()
    servers = [s for s in json.loads(Path(lab, "lab.json").read_text())["servers"] if int(s["node"][1:]) < int(count)]
    names = {int(s["conninfo"].split("port=")[1].split()[0]): s["name"] for s in servers}
    nodes = sorted({s["node"] for s in servers})
    file, lock, stop = open(out, "w"), threading.Lock(), threading.Event()

    def client(number):
        rnd, conns, key = random.Random(f"{seed}/{number}"), {}, (number + 1) * 10**9
        while not stop.is_set():
            burst = int(now()) % 23 < 2
            time.sleep(rnd.expovariate(1 / float(pause)) * (0.1 if burst else 1))
            chosen = {rnd.choices(nodes, [4] + [1] * (len(nodes) - 1))[0], *rnd.sample(nodes, min(len(nodes), rnd.choice([0, 0, 0, 1, 2, 3])))}
            try:
                for n in (n for n in chosen if n not in conns or conns[n].c.closed):
                    ports = [str(p) for p in names if f"-{n}-" in names[p]]
                    conns[n] = Conn(f"host={','.join(['127.0.0.1'] * len(ports))} port={','.join(rnd.sample(ports, len(ports)))} "
                                    "user=app dbname=postgres sslmode=disable target_session_attrs=read-write")
            except Failed:
                time.sleep(0.1)
                continue
            key += 1
            w = transfer(key, {n: conns[n] for n in chosen}, names, rnd, now, rnd.choice([0, 0, 0, 2]) if number < int(protected) else None)
            with lock:
                print(json.dumps(dict(w, at=now(), step=time.time() - now())), file=file, flush=True)
            if "error" in w:
                time.sleep(0.05)

    threads = [threading.Thread(target=client, args=(i,)) for i in range(10)]
    for thread in threads:
        thread.start()
    sys.stdin.read()
    stop.set()


if __name__ == "__main__":
    main(*sys.argv[1:])
