package witness

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// founding identifies one etcd cluster. It is zero for an empty disk, and beside members that are plain etcd.
//
// etcd works its cluster's id out from the members' addresses and a token. With a fixed token, an etcd that is made anew
// could not be told from the one before, and a member that returned with the old data would take part in both. So the token
// is random, and members tell each other theirs. A member that hears of a later founding gives up its data and joins that.
type founding struct {
	Token string `json:"token"`
	// At is in seconds since 1970, but always above that of a founding which is known to be replaced.
	At int64 `json:"at"`
	// Forced says that an operator began it with one member, so that the others have to be added.
	Forced bool `json:"forced,omitempty"`
}

func newFounding(replaces founding, forced bool) founding {
	return founding{Token: rand.Text(), At: max(time.Now().Unix(), replaces.At+1), Forced: forced}
}

func foundingOf(m *wire.Founding) founding { return founding{m.GetToken(), m.GetAt(), m.GetForced()} }

func (f founding) message() *wire.Founding {
	return &wire.Founding{Token: f.Token, At: f.At, Forced: f.Forced}
}

func (f founding) after(other founding) bool {
	return cmp.Or(cmp.Compare(f.At, other.At), cmp.Compare(f.Token, other.Token)) > 0
}

// errStartAgain ends one life of a member. The next looks at its disk and its peers afresh.
var errStartAgain = errors.New("the member has to start again")

// errOutdated is errStartAgain for a member that finds out only while it runs that its data is not its etcd's. Its next life gives
// that data up, once a quorum of the others has taken it in again.
var errOutdated = fmt.Errorf("etcd has gone on without this member: %w", errStartAgain)

// Found implements wire.WitnessServer. It only records the order, which watchStanding then acts on.
func (s service) Found(_ context.Context, r *wire.FoundRequest) (*wire.FoundReply, error) {
	if s.etcd != nil && s.etcd.Leader() != 0 && !r.Parted {
		return nil, wire.ToStatus(problem.New(problem.Refused, "cannot start a new etcd on this member: it has a quorum").
			WithHint("Run the command from a place that reaches that quorum."))
	}
	if r.DryRun {
		return &wire.FoundReply{}, nil
	}
	s.log.Warn("an operator has asked for a new etcd, of this member alone")
	return &wire.FoundReply{}, s.pulses.change(func(c *counts) {
		c.Founding = newFounding(founding{At: max(c.Founding.At, r.After)}, true)
		c.Alone = true
	})
}

// watchStanding ends this life of the member once an operator has had it found a new etcd. While etcd runs, it also ends it
// if a peer belongs to a later founding, or has this member at another address.
func (m *process) watchStanding(ctx context.Context, began counts) error {
	return supervise.Every(ctx, pulseEvery/2, func(context.Context) error {
		now := m.pulses.read()
		if now.Alone && now.Founding != began.Founding {
			return errStartAgain
		}
		if m.started.Load() && (m.others.latest().after(now.Founding) || m.others.moved.Load()) {
			m.log.Warn("the other members have a later etcd, or have this member at another address")
			return errStartAgain
		}
		if etcd := m.serving.Load(); now.Alone && etcd != nil && slices.ContainsFunc(etcd.Cluster().Members(), func(other *membership.Member) bool {
			return other.ID != etcd.MemberID() && !other.IsLearner
		}) {
			return m.pulses.change(func(c *counts) { c.Alone = false })
		}
		return nil
	})
}

// adopt readies the folder and the settings for the etcd of a founding. Data of another is kept beside the folder, once.
func (m *process) adopt(f founding) error {
	if now := m.pulses.read(); now.DataOf != f.Token && (now.DataOf != "" || now.Alone) {
		aside := m.dir + ".replaced"
		if err := os.RemoveAll(aside); err != nil {
			return err
		}
		if err := os.Rename(filepath.Join(m.dir, "member"), aside); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	m.settings.InitialClusterToken += f.Token
	if m.pulses.read().Alone {
		m.settings.InitialCluster = m.member.Name + "=" + peerURL(m.config, m.member.Peer).String()
	}
	var overtaken bool
	err := m.pulses.change(func(c *counts) {
		overtaken = c.Founding.after(f) // by an operator's order
		if !overtaken {
			c.Founding, c.DataOf = f, f.Token
		}
	})
	if overtaken {
		return errStartAgain
	}
	return err
}
