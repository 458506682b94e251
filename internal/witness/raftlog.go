package witness

import (
	"cmp"
	"errors"
	"expvar"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/wire"
)

// position is the last entry of a Raft log. A log that is not before another has every committed entry of that other.
type position struct{ term, index uint64 }

func (p position) before(q position) bool {
	return cmp.Or(cmp.Compare(p.term, q.term), cmp.Compare(p.index, q.index)) < 0
}

// lacks reports whether a leader remembers this log to have been longer. Only a later leader may have cut it short.
func (p position) lacks(peer *wire.LogReply) bool {
	return peer.GetAcknowledged() > p.index && peer.GetLeadingTerm() >= p.term
}

// readLogEnd reads a member's folder, whether or not etcd is writing to it.
func readLogEnd(dir string) (end position, err error) {
	folder := datadir.ToWALDir(dir)
	names, err := fileutil.ReadDir(folder, fileutil.WithExt(".wal"))
	if errors.Is(err, fs.ErrNotExist) {
		return end, nil
	}
	// A file that has just been begun has no entry yet.
	for first, entries := len(names)-1, false; err == nil && first >= 0 && !entries; first-- {
		end = position{}
		for _, name := range names[first:] {
			found, failure := end.follow(filepath.Join(folder, name))
			entries, err = entries || found, errors.Join(err, failure)
		}
	}
	return end, err
}

// follow moves through one file of the log. It stops at a torn record, which nobody can have been told of.
func (p *position) follow(path string) (entries bool, err error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	for record := new(walpb.Record); err == nil && decoder.Decode(record) == nil; {
		switch record.GetType() {
		case wal.CrcType:
			decoder.UpdateCRC(record.GetCrc())
		case wal.EntryType: // it replaces any at or after its index
			var entry raftpb.Entry
			err = proto.Unmarshal(record.Data, &entry)
			*p, entries = position{entry.GetTerm(), entry.GetIndex()}, true
		case wal.SnapshotType: // a leader's replaces the log, and the member's own lies within it
			var snapshot walpb.Snapshot
			err = proto.Unmarshal(record.Data, &snapshot)
			if at := (position{snapshot.GetTerm(), snapshot.GetIndex()}); p.before(at) || p.index < at.index {
				*p = at
			}
		}
	}
	return entries, err
}

// acknowledgedBy gives a leader's term, and the last entry that a follower has told it of having stored. It gives zeros on
// any other member. etcd shows this only as a variable of the process.
func acknowledgedBy(etcd *etcdserver.EtcdServer, follower types.ID) (term, index uint64) {
	if read, ok := expvar.Get("raft.status").(expvar.Func); ok {
		if status, ok := read().(raft.Status); ok && status.ID == uint64(etcd.MemberID()) && status.RaftState == raft.StateLeader {
			return status.GetTerm(), status.Progress[uint64(follower)].Match
		}
	}
	return 0, 0
}
