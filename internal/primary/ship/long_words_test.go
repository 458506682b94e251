package ship

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/syncpoint/word"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// relayingStream hands each frame to the check that a standby's replica makes.
type relayingStream struct {
	wire.Feed_ShipServer
	replica *word.Relayed
}

func (s relayingStream) Send(f *wire.Frame) error { return s.replica.Admit(f) }

func TestAReplicaAcceptsTheFramesOfALongRow(t *testing.T) {
	dir := t.TempDir()
	authority, err := identity.OpenAuthority(dir, "d")
	pgtest.Must(t, err)
	pgtest.Must(t, authority.Issue(identity.Applicant{Role: identity.Agent, Name: "east-n0", Cluster: "east", Node: "n0"}, time.Hour))
	keys, err := identity.Open(dir, "east-n0")
	pgtest.Must(t, err)
	replica := &word.Relayed{Checker: word.Checker{Keys: keys, Role: fleet.Role{Primary: "east", Reign: 1}, Node: "n0"}}
	out, err := newSender(relayingStream{replica: replica}, new(counters), &word.Signer{Keys: keys, Reign: 1})
	pgtest.Must(t, err)

	row := bytes.Repeat([]byte{'x'}, 2*wire.MaxFrameRecords+1)
	_, err = (&longMessage{out: out, timestamp: 1, remaining: int64(len(row))}).Write(row)
	pgtest.Must(t, err)
}
