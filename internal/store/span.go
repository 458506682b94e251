package store

import (
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func keyPrefix(deployment string) string { return "/tidemark/" + deployment + "/" }

// Span is one key, or with End the keys from Key up to End. As in etcd, an End of "\x00" has no limit.
type Span struct{ Key, End string }

func (s Span) String() string {
	if s.End == "" {
		return s.Key
	}
	return s.Key + ".." + s.End
}

// Decisive reports whether the span reaches a key that says who may write or what is published. Agents have no
// business changing those, so the key of one database machine is not enough to force a failover or forge a sync point.
func (s Span) Decisive(deployment string) bool {
	if s.End == "" {
		s.End = s.Key + "\x00"
	}
	return slices.ContainsFunc([]string{"role", "head", "markers/", "handoffs/", "coordinators/"}, func(name string) bool {
		first := keyPrefix(deployment) + name
		return s.Key < clientv3.GetPrefixRangeEnd(first) && (s.End > first || s.End == "\x00")
	})
}
