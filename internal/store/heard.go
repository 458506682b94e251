package store

import (
	"fmt"
	"math"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Heard is what a node's leader showed at its last renewal in a reign: how far its commits reached, and who may have heard of later
// ones. It is zero if there has been no renewal. See package partner.
type Heard struct {
	// Life is the leader's incarnation. It and Serial must stay the first fields: see putHeard.
	Life   string      `json:"life"`
	Serial TokenSerial `json:"serial"`

	Through  fleet.LSN `json:"through"`
	Partners []string  `json:"partners,omitempty"`
	// Editions has the edition of its notes that each had synced, as far as the renewer knew.
	Editions map[string]int64 `json:"editions,omitempty"`
	// Note is the serial by which the server can tell that it has made this record, from format 4 on. See partner.Serial.
	Note []byte `json:"note,omitempty"`
	// Checksum is of the log just before Through, or 0. It is written from format 5 on. See extension/src/node/log_checksum.c.
	Checksum int32 `json:"checksum,omitempty"`
}

// TokenSerial numbers the renewals of one life. It is written so that the order of the texts is that of the numbers.
type TokenSerial int64

// MarshalText implements encoding.TextMarshaler.
func (n TokenSerial) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%019d", int64(n)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *TokenSerial) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%d", (*int64)(n))
	return err
}

func (s *Store) heardKey(reign fleet.Epoch, cluster fleet.ClusterName, node fleet.NodeName) string {
	return s.epochPrefix(reign) + "heard/" + string(cluster) + "/" + string(node)
}

// putHeard stores the record, unless a later one of the same life is there. Renewals overtake each other, and a hedged copy of one
// may land late. Neither may take back a position for which a client has had its reply, or drop the name of a partner.
func putHeard(key string, h Heard) clientv3.Op {
	return clientv3.OpTxn(heardAfter(key, h.Life, h.Serial), nil, []clientv3.Op{put(key, h)})
}

// heardAfter holds if the record is of this life, and has a higher serial.
func heardAfter(key, life string, serial TokenSerial) []clientv3.Cmp {
	above := func(serial TokenSerial) string {
		start, _, _ := strings.Cut(string(put(key, Heard{Life: life, Serial: serial}).ValueBytes()), `,"through"`)
		return start + "~"
	}
	return []clientv3.Cmp{clientv3.Compare(clientv3.Value(key), ">", above(serial)), clientv3.Compare(clientv3.Value(key), "<", above(math.MaxInt64))}
}
