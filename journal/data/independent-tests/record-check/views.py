"""The part of record-check's judge that reads what clients.py has recorded, and the writes to a node that was being added."""
import bisect, collections, datetime, itertools, json, math, re, sys

import clients

moment = lambda text: datetime.datetime.fromisoformat(re.sub(r"(\.\d{1,6})\d*", r"\1", text)).timestamp()
COPIES = "(old|empty)-disk|drop-slot|recopy|repair|add-node|start-node|lose-second-spools"  # After these a node may be copied.
STOPPED = ("57P0", "08", "53300")  # The server is starting, stopping or full.
INTERRUPTED = ("57014", "55P03", "40P01")  # By the client's own lock_timeout, an administrator, or a migration.


class Views:
    def views(self):
        self.versions = collections.defaultdict(dict)  # By node and item, and then by key: each write of one row.
        for w in self.of["transfer"]:
            for node, p in w["parts"].items():
                for account, ver, before, _ in p.get("rows", []):
                    if account < clients.HOT:
                        self.versions[node, account][w["key"]] = dict(key=w["key"], ver=ver, done=p.get("done", w.get("acked") if p["server"] == w["home"] else None),
                                                                      **{k: w.get(k) for k in ("outcome", "ts", "site", "reign", "sent")})
        acks = sorted((w["acked"], w["reign"], w["site"]) for w in self.acked + self.transfers)
        for w in self.of["version"]:
            w["site"] = w["server"][:4]
            reign = self.reign(w["epoch"]) if w.get("epoch") else min((a for a in acks if a[2] == w["site"]), key=lambda a: abs(a[0] - w["at"]), default=(0, 0))[1]
            self.versions[w["node"], w["item"]][w["key"]] = w
            w.update(reign=reign, done=w.get("acked"))
        self.begun = [min(moment(h["timeline"][0]["at"]) - h["step"], h["at"]) for h in self.swaps]
        self.holds = [self.caps(h["epoch"] + 1, sys.maxsize) for h in self.swaps]  # What each handoff kept.
        self.opened = collections.defaultdict(lambda: math.inf)  # By reign and node: the first reply.
        for w in self.transfers:
            for node in ("*", w["home"].split("-")[1]):
                self.opened[w["reign"], node] = min(self.opened[w["reign"], node], w["acked"])
        self.rejoined = [min([c["began"] for c in self.faults("^tidemark rejoin") if c["at"] > began] + self.begun[i + 1:i + 2] + [math.inf]) for i, began in enumerate(self.begun)]
        sightings = sorted([(m["at"], m["number"]) for m in self.of["marker"]] + [(e["at"], e["head"]) for e in self.of["glance"] if e.get("head")])
        self.head_times, self.heads = [t for t, _ in sightings], list(itertools.accumulate((n for _, n in sightings), max))
        self.points = collections.defaultdict(list)
        for _, m in sorted(self.markers.items()):
            if not m["back_to"]:
                self.points[self.reign(m["epoch"])].append(m)
        self.ledgers, self.lines = {}, {}
        for part in (self.glances, self.shape_reads, self.coin_reads, self.feeds, self.growth, self.lost_versions, self.read_order):
            part()
        if self.of["client_failed"]:
            raise RuntimeError(self.of["client_failed"][0]["why"])

    def side(self, e):
        """Whether the server belonged to the "primary" or the "standby" throughout a read, if that is clear."""
        reign = bisect.bisect(self.begun, e["at"])
        if not reign or self.opened[reign, "*"] < e["began"]:
            return "primary" if e["server"][:4] == (self.swaps[reign - 1]["to"] if reign else "east") else "standby"

    def published(self, v):
        points = self.points[v["reign"]]
        i = bisect.bisect_left(points, v["ts"], key=lambda m: m["u"])
        j = bisect.bisect_left(self.heads, points[i]["number"]) if i < len(points) else len(self.heads)
        return self.head_times[j] if j < len(self.heads) else math.inf

    def due_between(self, v, node, site):
        """From when and until when a plain read at that site must see an acknowledged write."""
        lost = next((i for i in range(v["reign"], len(self.swaps)) if v["ts"] > self.holds[i].get(v["reign"], 0)), None)
        if site == v["site"]:
            return v["done"] or math.inf, math.inf if lost is None else self.rejoined[lost] if self.swaps[lost]["from"] == site and lost == v["reign"] else self.begun[lost]
        return min(self.published(v), self.opened[v["reign"] + 1, node] if node != "*" else math.inf), math.inf if lost is None else self.begun[lost]

    def due_in(self, place, e):
        """The newest write of a row that a plain read must see."""
        site = e["server"][:4]
        if (place, site) not in self.ledgers:
            groups = collections.defaultdict(list)
            for v in self.versions[place].values():
                if v["outcome"] == "acked":
                    since, until = self.due_between(v, place[0], site)
                    groups[until].append((since, v["ver"], v["key"]))
            self.ledgers[place, site] = [(until, [x[0] for x in sorted(g)], list(itertools.accumulate(((x[1], x[2], x[0]) for x in sorted(g)), max))) for until, g in groups.items()]
        return max((highest[i - 1] for until, times, highest in self.ledgers[place, site] if e["at"] < until and (i := bisect.bisect_left(times, e["began"]))), default=(0, 0, 0))

    def current(self, place, e, ver, last, where):
        """A row that a plain read gave: it is fresh, was written, and is not a lost write."""
        side, site = self.side(e), e["server"][:4]
        due = self.due_in(place, e)
        self.check({"primary": "D1 O1 O2", "standby": "S17 O1 O2", None: "D1 S17 O1"}[side], ver > due[0] or (ver, last) == due[:2],
                   lambda: f"{self.beside_migration(place, due[1], side, e)}{where} gave {place} in version {ver} by {last}; {due[0]} by {due[1]} had been due for {e['began'] - due[2]:.3f} s")
        v = self.versions[place].get(last)
        if not v or not last:
            return self.check("S3", not last or self.by_key.get(last, {}).get("outcome") == "unknown", f"{where} gave {place} by {last}, which nobody wrote", 0)
        self.check("S3", v["outcome"] != "refused", lambda: f"{where} gave {place} by the refused {v}", 0)
        reign = bisect.bisect(self.begun, e["at"])
        if v["outcome"] == "acked" and v["reign"] < reign and side:
            opened = self.opened[reign, place[0] if side == "primary" else "*"]
            self.check("D2 B9", v["ts"] <= self.holds[reign - 1].get(v["reign"], 0) or e["began"] < opened or place[0] == "*" and side == "primary",
                       lambda: f"{'[V203: a reign with no sync point] ' * (not self.points[v['reign']])}{where} gave {place} by {last}, which a failover had given up", 0)
        if side == "primary" and "replica" in e and v["reign"] == reign:
            if (place, reign) not in self.lines:
                self.lines[place, reign] = {x["ver"]: x["key"] for x in self.versions[place].values() if x["outcome"] == "acked" and x["reign"] == reign}
            kept = self.lines[place, reign].get(ver, last) == last
            if e["replica"]:
                self.apart["a replica showed a commit that was then lost"] += not kept
            else:
                self.check("D5", kept, lambda: f"{where} gave {place} in version {ver} by {last}, which was lost with no failover")

    def beside_migration(self, place, key, side, e):
        """A label for the breach V200. The write that a standby's leader lacks can have been in one batch with a schema change."""
        v = self.versions[place][key]
        points = self.points[v["reign"]]
        i = bisect.bisect_left(points, v["ts"], key=lambda m: m["u"])
        near = lambda w: i < len(points) and (points[i - 1]["u"] / 1e6 - 0.1 if i else self.begun[v["reign"] - 1] if v["reign"] else 0) < w["at"] + w["step"] < points[i]["u"] / 1e6 + 3
        changes = lambda: itertools.chain((w for w in self.of["version"] if w["node"] != "*"), self.of["moved"], self.of["maintenance"], self.of["odd"], self.of["password"],
                                          (e for e in self.of["probe"] if "acked" in e and "SCHEMA" in e["sql"]),
                                          (w for w in self.of["write"] if "chore" in w or w["parts"][0]["g"] == 0))
        return "[V200: a batch with a schema change] " * (side != "primary" and not e.get("replica") and any(map(near, changes())))

    def refusal(self, e, where, at_point=False, gone=()):
        """A failed read has a code that the manual gives."""
        error = e["error"]
        if error.startswith(("25006", "40001", "55000", *STOPPED, *INTERRUPTED, *gone) + ("72000", "22023") * at_point):
            self.apart[f"a read failed with {error[:5]}"] += 1
            return self.check("S8" if at_point else "D4", True, "")
        copied = error.startswith(("42P01", "3F000", "42704", "42883", "XX000")) and self.may_copy(e["began"] - 90, e["at"])
        dropped = at_point and e.get("item") in clients.WILD and re.match("XX000 .*(could not open relation|unsupported return type|cache lookup failed)|42804", error)
        known = "[known: V3202, a table that is dropped or retyped meanwhile] " if dropped else "[known: early in a copy or a refill] " * bool(copied)
        self.check("S8" if at_point else "S16", False, f"{known}{e['server']} failed with {error}: {where}")

    def may_copy(self, since, until):
        return (self.faults(COPIES + "|rejoin|failover .*--point", since, until) or [e for e in self.of["power"] + self.of["bad_disk"] if since < e["at"] < until])

    def frozen(self, e):
        since = self.round_of(e["began"])[0]["at"]
        return self.faults("fault (pause|stutter|move-leader)", since, e["at"]) or any(since < x["at"] < e["at"] for x in self.of["stall"])

    def glances(self):
        for e in self.of["glance"]:
            where = f"{e['server']}, read ({e['form']}) from {e['began']:.3f} to {e['at']:.3f},"
            if e["at"] - e["began"] > 13 and e["form"] not in ("dump", "go"):  # Those are several statements.
                limit = 13 if self.side(e) == "primary" else 43  # The standby waits 30 s more for a batch.
                self.check("D4", e["at"] - e["began"] < limit or self.frozen(e), f"{where} waited too long: {e.get('error')}", 0)
            if "error" in e:
                self.refusal(e, where)
            elif "head" in e:
                i = bisect.bisect_left(self.head_times, e["began"])
                if i and self.side(e) == "standby" and self.reign(self.markers.get(self.heads[i - 1], dict(epoch=0))["epoch"]) == bisect.bisect(self.begun, e["at"]):
                    self.check("D9", e["head"] >= self.heads[i - 1], lambda: f"{'[V201: on a leader] ' * (not e.get('replica'))}{where} gave {e['head']} as the newest point, though {self.heads[i - 1]} was published")
            else:
                self.check("S16", len(e["rows"]) == clients.HOT, f"{where} gave {e['rows']}")
                for account, ver, last in e["rows"]:
                    self.current((e["node"], account), e, ver, last, where)
            reign = bisect.bisect(self.begun, e["at"])
            if reign and (h := self.swaps[reign - 1])["kind"] == "failover" and h["from"] == e["server"][:4] and "head" not in e and \
                    self.opened[reign, "*"] < e["began"] and e["at"] < self.rejoined[reign - 1]:
                self.check("D2", "error" in e, f"{where} gave rows, on a former primary that had not rejoined")

    def read_order(self):
        """No sync point lies between a write and one that had been read on its leader before it began."""
        seen = collections.defaultdict(list)
        for e in (e for e in self.of["glance"] if e.get("rows") and not e["replica"] and self.side(e) == "primary"):
            for w in (self.by_key.get(last) for _, _, last in e["rows"]):
                if w and w["outcome"] == "acked" and w["site"] == e["server"][:4] and e["at"] < w["acked"] + 0.5:
                    seen[w["reign"]].append((e["at"], w["ts"], w["key"]))
        for reign, reads in seen.items():
            reads.sort()
            highest, cuts = list(itertools.accumulate((x[1:] for x in reads), max)), [m["u"] for m in self.points[reign]]
            for b in (w for w in self.transfers + self.acked if w["reign"] == reign):
                if i := bisect.bisect_left(reads, (b["began"],)):
                    between = cuts[bisect.bisect_left(cuts, b["ts"]):bisect.bisect_left(cuts, highest[i - 1][0])]
                    self.check("S13 K1", not between, lambda: f"the point at {between[0]} holds {str(b)[:400]} and lacks {self.brief(highest[i - 1][1])}, which had been read")

    def exact(self, promises, place, e, ver, last, where):
        point = e["point"]
        if m := self.markers.get(point):
            promises = promises if e["server"] != "restore" else "A9" if "ts" in e else "B12 A1"
            caps = self.caps(m["epoch"], e.get("ts", m["u"]), m["back_to"])
            due = max(((v["ver"], v["key"]) for v in self.versions[place].values() if v["outcome"] == "acked" and v["ts"] <= caps.get(v["reign"], 0)), default=(0, 0))
            self.check(promises, (ver, last) == due or ver > due[0] and self.versions[place].get(last, {}).get("outcome") == "unknown",
                       f"{where} gave {place} at point {point} in version {ver} by {last}, and not {due}")

    def shape_reads(self):
        for e in self.of["shape"]:
            place, where = (e["node"], e["item"]), f"{e['server']}, read ({e['form']}) from {e['began']:.3f} to {e['at']:.3f},"
            if "error" in e:
                self.refusal(e, where, e["form"] == "point")
            elif "found" in e:
                ver, last, rows, total, *found = e["found"] or [0, 0, 0, 0]
                since = lambda: [v["op"] for v in self.versions[place].values() if v["ver"] > ver and v["began"] < e["at"] and v["outcome"] != "refused"][:6]
                old = e["form"] == "snapshot" and e["item"] in clients.WILD
                if old and found != [rows, total] and self.side(e) != "standby":
                    self.apart["PostgreSQL's own rewrite under an old snapshot"] += 1
                else:
                    self.check("S11 B1" if "point" in e else "S16", found == [rows, total],
                               lambda: f"{'[known: a rewrite under an old snapshot] ' * old}{where} gave {e['item']} as {found}, and not {[rows, total]} of version {ver}; since then: {since()}")
                if "point" in e:
                    self.exact("S11 S19 B1", place, e, ver, last, where)
                else:
                    self.current(place, e, ver, last, where) if e["form"] != "snapshot" else None
        for e in self.of["early"]:
            place, where = (e["node"], "made"), f"{e['server']}, read from {e['began']:.3f} to {e['at']:.3f},"
            v = self.versions[place][e["key"]]
            if "found" in e:
                self.check("S11 S16", e["found"] == v["after"], f"{where} gave the new table of {v} as {e['found']}")
            elif e["error"].startswith("42P01"):
                since, until = self.due_between(v, e["node"], e["server"][:4])
                due = since < e["began"] and e["at"] < until and not any(x["key"] > v["key"] and x.get("sent", math.inf) < e["at"] for x in self.versions[place].values())
                known = "[known: a table that a point has just created] " * (self.side(e) != "primary")
                self.check("D1" if self.side(e) == "primary" else "S17 B4", not due, f"{known}{where} lacks the table of '{v['op']}', which had been due for {e['began'] - since:.3f} s")
            else:
                self.refusal(e, where)

    def coin_reads(self):
        place, owners = ("*", "coins"), collections.defaultdict(dict)
        for e in self.of["coins"]:
            where = f"{e['server']}, read from {e['began']:.3f} to {e['at']:.3f},"
            if "error" in e:
                self.refusal(e, where, e["form"] == "at_point", gone=("42P01",) * (e["form"] == "plainly"))
                continue
            if "point" in e:
                owners[e["point"], e.get("ts"), e["form"]][e["node"]] = bool(e["found"])
            if e.get("found"):
                ver, last, rows = e["found"]
                self.check("L11", rows == 10, f"{where} gave {rows} rows of the moving shard")
                self.exact("L11 B1", place, e, ver, last, where) if "point" in e else self.current(place, e, ver, last, where)
        for point, nodes in owners.items():
            if len(nodes) == len(self.start["nodes"]):
                self.check("L11", sum(nodes.values()) == 1, f"at point {point} the moving shard is on {nodes}")
        for place, versions in self.versions.items():  # Each write has overwritten the last that its reign keeps.
            acked = sorted((v for v in versions.values() if v["outcome"] == "acked" and "before" in v), key=lambda v: (v["reign"], v["ts"]))
            for i, v in enumerate(acked):
                caps = {**(self.holds[v["reign"] - 1] if v["reign"] else {}), v["reign"]: v["ts"] - 1}
                due = next(((x["ver"], x["key"]) for x in (acked[j] for j in range(i - 1, -1, -1)) if x["ts"] <= caps.get(x["reign"], 0)), (0, 0))
                ver, last = v["before"][:2]
                self.check("O3 L11" if place[0] == "*" else "O3 S11", (ver, last) == due or ver > due[0] and versions.get(last, {}).get("outcome") == "unknown",
                           lambda: f"{v} overwrote something else than {due}")

    def lost_versions(self):
        """A rejoin lists the migrations and the writes to the moving shard that were lost, and none that was kept."""
        by_key = {w["key"]: w for w in self.of["version"]}
        for report in (r for r in self.of["report"] if all("versions" in x for x in r["lines"])):
            caps = self.caps(report["epoch"], sys.maxsize)
            old = max(r for r in range(max(caps)) if self.swaps[r]["from"] == report["standby"])
            where, listed = f"the report of {report['standby']} in epoch {report['epoch']}", {key for x in report["lines"] for key in x["versions"]}
            for w in (by_key.get(key, dict(outcome="refused")) for x in report["lines"] for key in x["versions"] if not x["folded"]):
                self.check("H6", w["outcome"] == "unknown" or w["outcome"] == "acked" and w["ts"] > caps.get(w["reign"], 0), f"{where} has {w}")
            if not report["discarded"] and not any(x["folded"] for x in report["lines"]):
                for w in self.of["version"]:
                    if w["outcome"] == "acked" and w["reign"] == old and w["ts"] > caps.get(old, 0) and "nothing is known" not in report["recopied"].get(w["server"].split("-")[1], ""):
                        self.check("H6", w["key"] in listed, f"{where} lacks {w}")

    # ------------------------------------------------------------ The feed

    def feeds(self):
        writes = collections.defaultdict(list)  # By reign: the timestamp, the name and the record of each acknowledged write.
        named = {}
        for w in self.of["transfer"] + self.of["write"] + self.of["version"]:
            name = ("transfer", w["key"]) if w["what"] == "transfer" else ("version", w["key"]) if w["what"] == "version" else ("write", w["parts"][0]["node"], w["parts"][0]["key"])
            named[name] = w
            if w["outcome"] == "acked":
                writes[w["reign"]].append((w["ts"], name))
        for each in writes.values():
            each.sort()
        between = lambda r, a, b: [name for _, name in writes[r][bisect.bisect(writes[r], a, key=lambda x: x[0]):bisect.bisect(writes[r], b, key=lambda x: x[0])]]
        state = lambda m: self.caps(m["epoch"], m["u"], m["back_to"])
        numbers, ids = sorted(self.markers), collections.defaultdict(set)
        for e in self.of["fed"]:
            m, start = self.markers.get(e["point"]), self.markers.get(e["undo"] or e["after"])
            if not m or not start:
                continue
            where = f"the feed {' '.join(e['flags'])} after point {e['after']}, to {e['point']} (undo {e['undo']}),"
            skipped = numbers[bisect.bisect(numbers, e["after"]):bisect.bisect_left(numbers, e["point"])]
            self.check("C3", (e["u"], e["checksum"]) == (m["u"], m["checksum"]) and e["point"] > e["after"] and not skipped, f"{where} is unlike the ledger, or skips {skipped[:3]}")
            was, caps = state(start), state(m)
            stays = [name for r in was for name in between(r, caps.get(r, 0), was[r])]
            self.check("C5", not stays, lambda: f"{where} does not undo {len(stays)} commits, such as {stays[0]}", e["undo"] is not None or start["epoch"] != m["epoch"])
            due = {name for r in caps for name in between(r, was.get(r, 0), caps[r]) if self.wanted(e["flags"], named[name])}
            promise = "C9" if "debezium" in e["flags"] else "C8" if e["flags"] else "C1 C4 C6"
            times = [c[0] for c in e["commits"]]
            self.check("C1", times == sorted(times) and all(t <= e["u"] for t in times), f"{where} is out of order", len(times))
            given = []
            for ts, id, changes in e["commits"]:
                self.check("C2", id not in ids[e["feed"]] or any(x["undo"] for x in self.of["fed"] if x["at"] <= e["at"]), f"{where} repeats the id {id}")
                ids[e["feed"]].add(id)
                name = self.commit_of(ts, changes, e["flags"], due, named)
                strangers = [c for c in changes if not self.asked_for(e["flags"], c)] if name or e["flags"] else []
                self.check("C8", not strangers and (name or not e["flags"] or any(c[0] in ("shape", "rows") for c in changes) or not changes),
                           lambda: f"{where} gives at {ts} what was not asked for, or nobody wrote: {changes[:4]}", bool(e["flags"]))
                if name:
                    given.append(name)
                    w = named.get(name, dict(outcome="refused"))
                    self.check(promise, w["outcome"] == "unknown" or w["outcome"] == "acked" and w["ts"] == ts and name in due, lambda: f"{where} gives at {ts} {name}: {str(w)[:500]}")
                    if w["outcome"] != "refused":
                        self.whole_commit(where, e["flags"], w, changes)
            missing = due - set(given)
            self.check(promise, not missing and len(given) == len(set(given)), lambda: f"{where} lacks {len(missing)} commits or repeats one: {[str(named[n])[:500] for n in missing][:1]}")
        for e in self.of["feed_ended"]:
            m = self.markers.get(e["after"], dict(u=0, step=0))
            if e["rc"] == 7:
                since = self.round_of(m["u"] / 1e6 - m["step"] - 5)[0]["at"]
                copied = self.faults(COPIES, since, e["at"]) or [r for r in self.of["report"] if r["recopied"] and since < r["at"] < e["at"] + 60] or \
                    [x for x in self.of["power"] + self.of["bad_disk"] if since < x["at"] < e["at"]]
                self.apart["the feed stopped at a copy, a repair or a new node"] += bool(copied)
                self.check("C4", copied, f"the feed {e['flags']} stopped after point {e['after']}, though nothing was copied: {e['err']}")
            elif "cannot follow" in e["err"] and any("wild" in f for f in e["flags"]):
                self.apart["the feed stopped at a table that was swapped in"] += 1
            else:
                known = "[a feed that starts while etcd is empty or stale does not wait] " * ((e["rc"] == 8 or "stale_etcd" in e["err"]) and e["at"] - e["began"] < 10)
                self.check("C4", e["rc"] == -9, f"{known}the feed {e['flags']} after point {e['after']} ended with {e['rc']} at {e['at']:.3f}: {e['err']}")
        for e in self.of["feeds_due"]:
            for feed in ("whole", "filtered"):
                reached = max([x["point"] for x in self.of["fed"] if x["feed"] == feed] + [x["to"] for x in self.of["feed_skipped"] if x["feed"] == feed], default=0)
                self.check("C4", reached >= e["point"], f"the {feed} feed stands at point {reached}, and never came to {e['point']}")

    @staticmethod
    def asked(flags):
        return [flags[i + 1] for i, f in enumerate(flags) if f in ("--shard", "--table")], next((int(f[3:]) for f in flags if f.startswith("id=")), None)

    def asked_for(self, flags, c):
        names, key = self.asked(flags)
        if not flags:
            return True
        if c[0] in ("account", "moves"):
            shards = [n for n in names if n.startswith("shard_")]
            return shards in ([], [clients.books(c[1])]) and (c[0] == "account" and key in (None, c[2]) or "accounts" not in names)
        return names[0].startswith(clients.ROVER) and c[0] == "coins" and c[2:4] == [clients.ROVER, "update"] or c[0] in ("shape", "rows", "registry") and names[0].startswith(clients.shapes(c[1]))

    def accounts_of(self, flags, w):
        return sorted(c for node, p in w["parts"].items() for row in p.get("rows", []) if self.asked_for(flags, c := ["account", node, *row, w["key"]]))

    def wanted(self, flags, w):
        names, _ = self.asked(flags)
        if not flags or w["what"] == "write":
            return not flags
        if w["what"] == "transfer":
            return bool(self.accounts_of(flags, w))
        return names[0].startswith(clients.ROVER) if w["node"] == "*" else bool({clients.shapes(w["node"]), f"{clients.shapes(w['node'])}.{w['item']}"} & set(names))

    def commit_of(self, ts, changes, flags, due, named):
        """The name of the write that a line of the feed tells of."""
        for c in changes:
            if c[0] in ("account", "moves"):
                return "transfer", c[-1]
            if c[0] == "registry" or c[0] == "coins" and c[2:4] == [clients.ROVER, "update"]:
                return "version", c[-1]
        if logs := sorted(c[1:] for c in changes if c[0] == "log"):
            first = self.parts[logs[0][0]].get(logs[0][1])
            return "write", *((first[0]["parts"][0][k] for k in ("node", "key")) if first else logs[0])
        return next((name for name in due if name[0] == "version" and named[name]["ts"] == ts and any(c[1] == named[name]["node"] for c in changes)), None)

    def whole_commit(self, where, flags, w, changes):
        if w["what"] == "write":
            given, want = sorted(c[1:] for c in changes if c[0] == "log"), sorted([p["node"], p["key"]] for p in w["parts"])
        elif w["what"] == "transfer":
            given, want = sorted(c for c in changes if c[0] == "account"), self.accounts_of(flags, w)
            want = want if all("rows" in p for p in w["parts"].values()) else given
        elif w["node"] == "*":
            return
        else:  # The table, replayed from what it had before.
            was, name = (f"made_{w['before'][1]}", f"made_{w['key']}") if w["item"] == "made" else (w["item"],) * 2
            tables = {was: w["before"][2:]}
            for c in changes:
                if c[0] == "rows":
                    tables[c[2]] = [a + b for a, b in zip(tables.get(c[2], [0, 0]), c[3:])]
                elif c[0] == "shape" and (c[3] or c[4]):
                    tables[c[2]] = [0, 0] if c[4] else tables.pop(c[3], [0, 0])
            known = "[known: a table that is filled and then renamed] " * (w["op"] == "swap" and "--table" in flags)
            return self.check("C8" if flags else "C1 C7", tables.get(name) == w["after"], lambda: f"{known}{where} leaves {name} as {tables.get(name)} after '{w['op']}', and not {w['after']}: {changes}")
        self.check("C2" if not flags else "C9" if "debezium" in flags else "C8", given == want, lambda: f"{where} gives {given}, and not {want}")

    # ------------------------------------------------------------ A node that is being added

    def growth(self):
        listed = {(x["node"], key) for report in self.of["report"] for x in report["lines"] for key in x.get("notes", [])}
        spans = collections.defaultdict(lambda: [math.inf, 0, None])
        for w in self.transfers:
            spans[w["reign"]] = [min(spans[w["reign"]][0], w["acked"]), max(spans[w["reign"]][1], w["sent"]), w["site"]]
        for e in self.of["grown"]:
            for w in (w for w in self.of["note"] if w["node"] == e["node"]):
                early = w["sent"] < (e["joined"] or math.inf)
                known = "[known: a node that is being added] " * early
                if w["outcome"] == "refused":
                    self.check("S3", w["key"] not in (e["keys"] or []), f"the new node holds the refused {w}")
                elif w["outcome"] == "acked":
                    self.check("B6", not any(site != w["site"] and first < w["sent"] and w["at"] < last for first, last, site in spans.values()),
                               f"{known}acknowledged while the other cluster took writes: {w}")
                    reign = max((r for r, (first, _, site) in spans.items() if site == w["site"] and first < w["at"] + 3), default=0)
                    lost = any(h["kind"] == "failover" and (not w["ts"] or early or w["ts"] > kept.get(reign, 0))
                               for h, kept, began in zip(self.swaps[reign:], self.holds[reign:], self.begun[reign:]) if began < e["at"])
                    if e["keys"] is not None:
                        self.check(("H6 J4" if lost else "B8 O3") + " J3" * (not early), w["key"] in e["keys"] or lost and (e["node"], w["key"]) in listed,
                                   f"{known}a write to the new node is neither kept nor listed: {w}")
        for e in self.of["notes_at"]:
            m = self.markers[e["point"]]
            notes = [w for w in self.of["note"] if w["node"] == e["node"] and w["site"] == self.primary(m["epoch"]) and w["outcome"] == "acked" and w["ts"]]
            wrong = [w for w in notes if (w["key"] in e["keys"]) != (w["ts"] <= m["u"])]
            self.check("J1 B1", not wrong, lambda: f"the new node at point {e['point']} (U {m['u']}) is wrong about {len(wrong)} writes, such as {wrong[0]}", len(notes))


def self_test(record, Judge):
    """Spoils a record that has all the clients and a failover, in one way at a time. Gives whether each was caught."""
    def spoil(promise, what, choose, change, every=False, labelled=False):
        spoiled = json.loads(text)
        chosen = [e for e in spoiled if e["what"] == what and choose(e)]
        for event in chosen if every else chosen[len(chosen) // 2:][:1]:
            change(event)
        judge = Judge(spoiled)
        judge.more()
        count = lambda j: j.broken[promise] - j.known[promise] * (not labelled)
        caught = count(judge) > count(sound)
        print(f"{promise}, by a spoiled {what}: {'caught' if caught else 'MISSED' if chosen else 'NOT IN THE RECORD'}", file=sys.stderr)
        return caught

    text = json.dumps(record)
    sound = Judge(json.loads(text))
    sound.more()
    on = lambda side: lambda e: e.get("rows") and e["rows"][0][1] > 20 and sound.side(e) == side
    row = lambda e: next(r for r in e["rows"] if r[0] == 0)
    fed = lambda kind, flags=lambda f: not f: lambda e: flags(e["flags"]) and any(c[0] == kind for commit in e["commits"] for c in commit[2])
    first = lambda e, kind: next((commit, c) for commit in e["commits"] for c in commit[2] if c[0] == kind)
    found = lambda form, items=clients.CALM: lambda e: e["form"] == form and e.get("found") and e["found"][0] > 0 and e.get("item", items[0]) in items
    filtered = lambda f: f and "debezium" not in f
    acked, new = lambda w: w["outcome"] == "acked", lambda e: e["node"] == "n9"
    note = dict(what="note", node="n9", key=1, outcome="acked", **{k: sound.transfers[-40][k] for k in ("site", "sent", "at", "ts", "step")})
    text = json.dumps([*record, note, dict(note, what="grown", joined=1, keys=[1]), dict(note, what="notes_at", point=max(sound.markers), keys=[1])])
    return all([
        spoil("D1", "glance", on("primary"), lambda e: row(e).__setitem__(1, row(e)[1] - 10)),
        spoil("S17", "glance", on("standby"), lambda e: row(e).__setitem__(1, 1), labelled=True),
        spoil("S3", "glance", on("primary"), lambda e: row(e).__setitem__(2, 7)),
        spoil("D2", "glance", lambda e: "error" in e, lambda e: e.update(rows=[]) or e.pop("error"), every=True),
        spoil("D4", "glance", on("primary"), lambda e: e.update(began=e["began"] - 45), every=True),
        spoil("D5", "glance", lambda e: on("primary")(e) and not e["replica"], lambda e: row(e).__setitem__(1, row(e)[1] + 1)),
        spoil("K1", "glance", lambda e: on("primary")(e) and not e["replica"], lambda e: e.update(at=e["at"] - 2, began=e["began"] - 2), every=True),
        spoil("D9", "glance", lambda e: e.get("head") and sound.side(e) == "standby", lambda e: e.update(head=1, replica=True)),
        spoil("S16", "glance", lambda e: "error" in e, lambda e: e.update(error="XX001")),
        spoil("S16", "shape", found("statement", clients.WILD), lambda e: e["found"].__setitem__(4, 0)),
        spoil("S16", "shape", found("snapshot"), lambda e: e["found"].__setitem__(4, 0)),
        spoil("S11", "shape", found("point"), lambda e: e["found"].__setitem__(5, 0)),
        spoil("S19", "shape", found("point"), lambda e: e["found"].__setitem__(0, 0)),
        spoil("S11", "early", lambda e: "found" in e, lambda e: e.update(found=[0, 0])),
        spoil("D1", "early", lambda e: "found" in e and sound.side(e) == "primary", lambda e: e.update(error="42P01") or e.pop("found")),
        spoil("L11", "coins", lambda e: "point" in e and e["found"], lambda e: e.update(found=[]), every=True),
        spoil("L11", "coins", found("at_point"), lambda e: e["found"].__setitem__(0, 1)),
        spoil("L11", "version", lambda w: acked(w) and w["node"] == "*", lambda w: w.update(before=[0, 0])),
        spoil("H6", "report", bool, lambda e: e.update(lines=[dict(x, versions=[7], folded=False) for x in e["lines"]]), every=True),
        spoil("B12", "shape", found("point"), lambda e: e.update(server="restore") or e["found"].__setitem__(0, 0)),
        spoil("C1", "fed", fed("account"), lambda e: e["commits"].remove(first(e, "account")[0])),
        spoil("C1", "fed", fed("log"), lambda e: e["commits"].append(first(e, "log")[0])),
        spoil("C1", "fed", fed("account"), lambda e: first(e, "account")[0].__setitem__(0, e["u"] + 1)),
        spoil("C2", "fed", fed("account"), lambda e: first(e, "account")[0][2].remove(first(e, "account")[1])),
        spoil("C3", "fed", fed("account"), lambda e: e.update(checksum="0")), spoil("C3", "fed", fed("account"), lambda e: e.update(after=e["after"] - 2)),
        spoil("C4", "feed_ended", lambda e: e["rc"] == -9, lambda e: e.update(rc=1)), spoil("C4", "feeds_due", bool, lambda e: e.update(point=10**9)),
        spoil("C5", "fed", lambda e: not e["flags"] and e["point"] > 50, lambda e: e.update(undo=max(sound.markers))),
        spoil("C7", "fed", fed("rows"), lambda e: first(e, "rows")[1].__setitem__(4, -10**7), every=True),
        spoil("C8", "fed", lambda e: filtered(e["flags"]) and e["commits"], lambda e: e.update(commits=[])),
        spoil("C8", "fed", lambda e: filtered(e["flags"]) and e["commits"], lambda e: e["commits"][0][2].append(["other", "n0", "public", "t"])),
        spoil("C9", "fed", fed("account"), lambda e: e.update(flags=["--table", "accounts", "--format", "debezium"], commits=[])),
        spoil("J3", "grown", new, lambda e: e.update(keys=[])), spoil("J1", "notes_at", new, lambda e: e.update(keys=[])),
        spoil("B6", "note", new, lambda e: e.update(site="west" if e["site"] == "east" else "east"))])
