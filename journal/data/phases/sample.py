"""Samples one machine every two seconds, as JSON lines: its clock against a reference, CPU, disk, network and PostgreSQL's waits.

sample.py serve                       answers with this machine's time
sample.py level HOST                  sets this machine's clock by HOST's
sample.py watch HOST [CONNINFO]       samples until it is killed
"""
import collections
import json
import os
import socket
import subprocess
import sys
import threading
import time

PORT = 6999
WAITS = """SELECT string_agg(w, ',') FROM (
  SELECT CASE WHEN usename = 'app' THEN 'app' WHEN backend_type = 'client backend' THEN 'own' ELSE backend_type END || '/' ||
    CASE WHEN state = 'idle in transaction' THEN 'client' ELSE coalesce(wait_event_type || ':' || wait_event, 'running') END
  FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND state <> 'idle') s (w) \\watch 0.237
"""


def offset(host: str, tries: int) -> tuple[float, float]:
    """The shortest round trip of several, and how far the reference was ahead in it."""
    best = (9.0, 0.0)
    for _ in range(tries):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as s:
            s.settimeout(0.4)
            s.connect((host, PORT))
            sent = time.time()
            try:
                s.send(b"?")
                theirs = float(s.recv(64))
            except OSError:
                continue
            back = time.time()
            best = min(best, (back - sent, theirs - (sent + back) / 2))
    return best


def kind(pid: str) -> str:
    line = open(f"/proc/{pid}/cmdline").read().replace("\0", " ")
    if line.startswith("postgres:"):
        return "decoding" if "walsender" in line else "app" if " app " in line else "postgres"
    words = line.split()
    if words and words[0].endswith("/tidemark"):
        return next((w for w in ("agent", "coordinator", "witness") if w in words), "command")
    return "lab" if "tidemark-lab" in line else "other"


def watch(host: str, conninfo: str | None) -> None:
    waits: collections.Counter[str] = collections.Counter()

    def follow(conninfo: str) -> None:
        psql = subprocess.Popen(["psql", "-qAtX", conninfo], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert psql.stdin and psql.stdout
        psql.stdin.write(WAITS)
        psql.stdin.flush()
        for line in psql.stdout:
            waits.update(["samples", *filter(None, line.strip().split(","))])

    if conninfo:
        threading.Thread(target=follow, args=(conninfo,), daemon=True).start()
    before: dict[str, int] = {}
    while True:
        cpu: collections.Counter[str] = collections.Counter()
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                fields = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
                ticks = int(fields[11]) + int(fields[12])
                if ticks > before.get(pid, 0):
                    cpu[kind(pid)] += ticks - before.get(pid, 0)
                before[pid] = ticks
            except OSError:
                continue
        disks = [[int(x) for x in f[3:]] for f in map(str.split, open("/proc/diskstats")) if f[2] == "vda"]
        links = {f[0]: [int(f[1]), int(f[9])] for f in (line.replace(":", " ").split() for line in list(open("/proc/net/dev"))[2:])}
        row = {"t": time.time(), "cores": os.cpu_count(), "stat": [int(x) for x in open("/proc/stat").readline().split()[1:9]],
               "cpu": cpu, "disk": disks[0] if disks else None, "net": links, "waits": dict(waits)}
        waits.clear()
        print(json.dumps(row | {"clock": offset(host, 3)}), flush=True)
        time.sleep(2)


match sys.argv[1:]:
    case ["serve"]:
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        server.bind(("", PORT))
        while True:
            _, asker = server.recvfrom(8)
            server.sendto(repr(time.time()).encode(), asker)
    case ["level", reference]:
        trip, ahead = offset(reference, 30)
        time.clock_settime(time.CLOCK_REALTIME, time.time() + ahead)
        print(f"trip {trip * 1000:.1f} ms, moved {ahead * 1000:.1f} ms")
    case ["watch", reference, *rest]:
        watch(reference, rest[0] if rest else None)
    case _:
        sys.exit(__doc__)
