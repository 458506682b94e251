package identity

import (
	"crypto/tls"
	"crypto/x509"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
)

// Each key derives from the one above it in this tree, and tells nothing of those above or beside it. Its label is its path.
//
//	master                      ca.key
//	├ node NODE                 the node's agents; seals its secrets
//	└ archive                   operators and auditors
//	  ├ archive/outline         all agents, coordinators and viewers
//	  ├ archive/books           coordinators
//	  │ └ archive/books/NODE    the node's agents
//	  └ archive/rows
//	    └ archive/rows/NODE     the node's agents
//
// A holder's keys follow the certificate in its NAME.pem, so there is no further file to hand out or to back up.
const (
	masterLabel  = "master"
	archiveLabel = "archive"
	// OutlineLabel is that of the keys to the archive's markers and schemas.
	OutlineLabel = archiveLabel + "/outline"
	booksLabel   = archiveLabel + "/books"
)

func nodeLabel(node fleet.NodeName) string { return "node " + string(node) }

// BooksLabel is that of the keys to the archived digests of a node's tables.
func BooksLabel(node fleet.NodeName) string { return booksLabel + "/" + string(node) }

// RowsLabel is that of the keys to a node's archived rows.
func RowsLabel(node fleet.NodeName) string { return archiveLabel + "/rows/" + string(node) }

// labels names the keys that a holder needs.
func (to Applicant) labels() []string {
	switch {
	case to.Role == Agent:
		return []string{nodeLabel(to.Node), OutlineLabel, BooksLabel(to.Node), RowsLabel(to.Node)}
	case to.Role == Coordinator:
		return []string{OutlineLabel, booksLabel}
	case to.Role == Operator || to.Audits:
		return []string{archiveLabel}
	case to.Role == Viewer:
		return []string{OutlineLabel}
	}
	return nil
}

// KeySet is the keys that some files hold. The zero value has none.
type KeySet struct {
	rings map[string]sealing.Ring // by label
	// seed is the authority's private key, if ca.key was among the files.
	seed []byte
}

// Ring gives the keys of a label, those that derive from the keys above it included.
func (s KeySet) Ring(label string) sealing.Ring {
	if label == masterLabel {
		return s.rings[label]
	}
	above := masterLabel
	if strings.Contains(label, "/") {
		above = path.Dir(label)
	}
	return s.rings[label].With(s.Ring(above).Derive(path.Base(label)))
}

// Find gives one generation's key of a label.
func (s KeySet) Find(label, id string) (sealing.Key, bool) {
	s.recall(id)
	return s.Ring(label).Find(id)
}

// recall adds the master of a generation that the authority has started, even after this copy of ca.key was made. It reports whether
// the set has that master now.
func (s KeySet) recall(id string) bool {
	if slices.Contains(s.rings[masterLabel].IDs(), id) {
		return true
	}
	master, known := sealing.RecallMaster(s.seed, id)
	if known {
		s.rings[masterLabel] = s.rings[masterLabel].With(sealing.Ring{master})
	}
	return known
}

// readKeySet reads one file.
func readKeySet(file string) (s KeySet, err error) {
	text, err := os.ReadFile(file)
	if err == nil {
		s.rings, err = sealing.ParsePEM(text)
	}
	if err == nil && filepath.Base(file) == AuthorityFile {
		s.seed, err = seedIn(text)
	}
	if err != nil {
		return KeySet{}, problem.New(sealing.KeyMissing, "cannot read the keys in %s: %w", file, err).
			WithHint(`Copy the file again from where "tidemark certs" wrote it.`)
	}
	// Every copy of a ca.key must give the same keys, even one that was put away before there were masters.
	if s.seed != nil && len(s.rings[masterLabel]) == 0 {
		s.rings[masterLabel] = sealing.Ring{sealing.MasterFrom(s.seed)}
	}
	return s, nil
}

func seedIn(credentials []byte) ([]byte, error) {
	pair, err := tls.X509KeyPair(credentials, credentials)
	if err != nil {
		return nil, err
	}
	return x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
}

// findKeys gathers the keys from those files of some folders that the caller may read.
func findKeys(dirs ...string) KeySet {
	all := KeySet{rings: map[string]sealing.Ring{}}
	var authority KeySet
	var held [][]string // the generations of each ring in a holder's file
	for _, dir := range dirs {
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries {
			if file := filepath.Join(dir, entry.Name()); entry.Name() == AuthorityFile {
				authority, _ = readKeySet(file)
			} else if filepath.Ext(file) == ".pem" {
				found, _ := readKeySet(file)
				for label, ring := range found.rings {
					all.rings[label] = all.rings[label].Extended(ring)
					held = append(held, ring.IDs())
				}
			}
		}
	}
	all.seed = authority.seed
	all.rings[masterLabel] = all.rings[masterLabel].With(authority.rings[masterLabel])
	// If ca.key has come back from an old copy, the other files know of later generations. The newest of those must go on sealing.
	for _, label := range slices.Sorted(maps.Keys(all.rings)) {
		for _, id := range all.rings[label].IDs() {
			all.recall(id)
		}
	}
	// But a file that lacks the newest generation of ca.key is from before that, and its keys may be the very ones that were stolen.
	own := authority.rings[masterLabel]
	known := own.IDs()
	isLater := func(ids []string) bool {
		return slices.Contains(ids, known[len(known)-1]) && !slices.Contains(known, ids[len(ids)-1])
	}
	if len(own) > 0 && !slices.ContainsFunc(held, isLater) {
		all.rings[masterLabel] = all.rings[masterLabel].With(own)
	}
	return all
}

// ArchiveKeys reads the keys that this process has for the archive now. An agent or a coordinator has those of its own file. A command has
// all that it finds in tls.dir, and without TLS also those of the agents on its machine.
func ArchiveKeys(cfg *config.Config) (KeySet, error) {
	if server, err := cfg.Server(fleet.ServerName(cfg.Process)); err == nil {
		return agentKeys(cfg, server)
	}
	switch {
	case cfg.TLS.Disabled:
		states, _ := filepath.Glob(filepath.Join(cfg.StateDir, "*"))
		return findKeys(append(states, cfg.TLS.Dir)...), nil
	case cfg.Process != "":
		return readKeySet(File(cfg.TLS.Dir, cfg.Process))
	}
	return findKeys(cfg.TLS.Dir), nil
}

// Generations gives the ids of the generations of which this agent or coordinator has every key that it needs.
func Generations(cfg *config.Config) []string {
	self := Applicant{Role: Coordinator}
	if server, err := cfg.Server(fleet.ServerName(cfg.Process)); err == nil {
		self = Applicant{Role: Agent, Node: server.Node}
	}
	keys, _ := ArchiveKeys(cfg) // a file that cannot be read has none
	ids := keys.Ring(OutlineLabel).IDs()
	for _, label := range self.labels() {
		held := keys.Ring(label).IDs()
		ids = slices.DeleteFunc(ids, func(id string) bool { return !slices.Contains(held, id) })
	}
	return ids
}
