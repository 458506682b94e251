"""The faults that outside-check plays and the lab does not have: on disks, on Go's clock and on the network. Also a pooler."""
import contextlib, ctypes, fcntl, json, os, re, shutil, struct, subprocess
from pathlib import Path


def run(*argv):
    subprocess.run(argv, check=True, capture_output=True)


class Disks:
    """Gives each machine an ext4 of its own on a loop device, which can lose what was not synced. It needs root."""

    SHUTDOWN = 0x8004587D  # The ioctl EXT4_IOC_SHUTDOWN.
    WITHOUT_FLUSH = 2
    ARCHIVE = "archive"  # The archive's folder can have a disk as a machine does.

    def __init__(self, lab):
        self.lab = Path(lab)
        self.root = self.lab.parent / "disks"
        self.root.mkdir()
        self.mounted = set()

    def strays(self, machine):
        """The machine's folders that are not on its disk: all at first, and later those that the lab has made anew."""
        folders = [self.lab / machine] if machine == self.ARCHIVE else [self.lab / part / machine for part in ("servers", "state")]
        return [folder for folder in folders if folder.exists() and not folder.is_symlink()]

    def mount(self, machine):
        # A long commit interval keeps the kernel from saving by chance what nobody has synced.
        run("mount", "-o", "loop,commit=600", f"{self.root / machine}.img", self.root / machine)
        self.mounted.add(machine)

    def adopt(self, machine):
        """Moves the folders of a machine that is down onto its disk, and leaves links in their place."""
        disk = self.root / machine
        if machine not in self.mounted:
            disk.mkdir()
            run("truncate", "--size", "4G", f"{disk}.img")
            run("mkfs.ext4", "-q", "-J", "size=16", "-E", "lazy_itable_init=1,lazy_journal_init=1", f"{disk}.img")
            self.mount(machine)
        for folder in self.strays(machine):
            place = disk / folder.parent.name
            shutil.rmtree(place, ignore_errors=True)
            run("mv", folder, place)
            folder.symlink_to(place)
        run("sync", "--file-system", disk)

    def lose_power(self, machines):
        """Drops what the machines, which are down, had not synced."""
        self.fail(machines)
        self.remount(machines)

    def fail(self, machines):
        """From now on the disks save nothing, and answer every call with an error."""
        for machine in machines:
            disk = os.open(self.root / machine, os.O_RDONLY)
            fcntl.ioctl(disk, self.SHUTDOWN, struct.pack("I", self.WITHOUT_FLUSH))
            os.close(disk)

    def remount(self, machines):
        for machine in machines:
            run("umount", self.root / machine)
            self.mount(machine)

    @contextlib.contextmanager
    def stalled(self, machines):
        """Meanwhile every write to the machines' disks waits."""
        with contextlib.ExitStack() as undo:
            for machine in machines:
                if not (self.root / machine).is_mount():  # That would freeze the disk of the real machine.
                    raise RuntimeError(f"{machine} has no disk of its own")
                run("fsfreeze", "--freeze", self.root / machine)
                undo.callback(run, "fsfreeze", "--unfreeze", self.root / machine)
            yield

    @contextlib.contextmanager
    def full(self, machines):
        """Meanwhile the machines' disks have no room, but for what their processes free."""
        with contextlib.ExitStack() as undo:
            for machine in machines:
                if not (self.root / machine).is_mount():
                    raise RuntimeError(f"{machine} has no disk of its own")
                filler = self.root / machine / "filler"
                subprocess.run(["fallocate", "--length", "4G", filler], capture_output=True)  # It fails, and keeps all that it got.
                undo.callback(filler.unlink)
            yield

    def close(self):
        for machine in self.mounted:
            subprocess.run(["fsfreeze", "--unfreeze", self.root / machine], capture_output=True)
            subprocess.run(["umount", "--lazy", self.root / machine])
        shutil.rmtree(self.root, ignore_errors=True)


class Clocks:
    """A copy of bin/ whose tidemark adds an offset to its wall clock. Its monotonic clock and its own source are unchanged.

    The offset is in a file that is named as the process's last argument, such as the agent's server or a command's last flag.
    """

    FOLLOWER = """package main

import ("os"; "path/filepath"; "strconv"; "time")

func init() {
	follow := func() {
		text, _ := os.ReadFile(filepath.Join(%s, filepath.Base(os.Args[len(os.Args)-1])))
		offset, _ := strconv.ParseInt(string(text), 10, 64)
		time.SetWallOffset(offset)
	}
	follow()
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			follow()
		}
	}()
}
"""
    OFFSET = """
var wallOffset atomic.Int64

func SetWallOffset(seconds int64) { wallOffset.Store(seconds) }
"""

    def __init__(self, folder):
        self.root = Path(folder, "clocks")
        self.bin = Path(folder, "bin")
        self.root.mkdir()
        shutil.copytree("bin", self.bin)
        source = Path(subprocess.check_output(["go", "env", "GOROOT"], text=True).strip(), "src/time/time.go")
        text, places = re.subn(r"(func Now\(\) Time \{\n\tsec, nsec, mono := .*\n)", r"\1\tsec += wallOffset.Load()\n", source.read_text())
        if places != 1:
            raise RuntimeError(f"{source} has a time.Now of an unknown form")
        files = {source: text.replace("import (", 'import (\n\t"sync/atomic"', 1) + self.OFFSET,
                 Path("cmd/tidemark/offset.go").absolute(): self.FOLLOWER % json.dumps(str(self.root))}
        for path, content in files.items():
            (self.root / path.name).write_text(content)
        overlay = self.root / "overlay.json"
        overlay.write_text(json.dumps({"Replace": {str(path): str(self.root / path.name) for path in files}}))
        run("go", "build", "-overlay", overlay, "-o", self.bin / "tidemark", "./cmd/tidemark")

    def set(self, name, seconds):
        draft = self.root / f"{name}.new"
        draft.write_text(str(seconds))
        draft.rename(self.root / name)


class Network:
    """Moves this process, and all that it starts, into a network of its own, in which ports can be cut off. It needs root."""

    CLIENT_MARK = 1  # Sockets with this mark pass every cut.
    NEW_NETWORK = 0x40000000  # CLONE_NEWNET

    def __init__(self):
        if ctypes.CDLL(None, use_errno=True).unshare(self.NEW_NETWORK):
            raise OSError(ctypes.get_errno(), "cannot make a network namespace")
        run("ip", "link", "set", "lo", "up")
        run("ip", "rule", "add", "pref", "1", "fwmark", str(self.CLIENT_MARK), "lookup", "local")
        run("ip", "rule", "add", "pref", "100", "lookup", "local")
        run("ip", "rule", "del", "pref", "0")

    def cut(self, action, port, uid=None):
        """With the action "add", nothing more reaches the port, from that user or from any. With "del", it does again."""
        whose = ["uidrange", f"{uid}-{uid}"] if uid is not None else []
        run("ip", "rule", action, "pref", "10", "ipproto", "tcp", "dport", str(port), *whose, "blackhole")


def start_pooler(folder, server_port, port):
    """Starts a PgBouncer in transaction mode before one server."""
    users = Path(folder, "pooler-users")
    users.write_text('"app" ""\n')
    config = Path(folder, f"pooler-{port}.ini")
    config.write_text(f"""[databases]
postgres = host=127.0.0.1 port={server_port} connect_query='SET lock_timeout = 3000'
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
auth_type = trust
auth_file = {users}
pool_mode = transaction
default_pool_size = 6
server_round_robin = 1
server_login_retry = 1
ignore_startup_parameters = options
""")
    user = ["--user", "postgres"] if os.getuid() == 0 else []
    return subprocess.Popen(["/usr/sbin/pgbouncer", "--quiet", *user, config])
