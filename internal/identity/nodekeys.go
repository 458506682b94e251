package identity

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
)

// A node's keys seal its secrets in history and in the archive. They derive from the masters in ca.key, and follow the certificate
// in the NAME.pem of each agent of the node and of its twin. So there is no further file to hand out or to back up.

const masterLabel = "master"

func nodeLabel(node fleet.NodeName) string { return "node " + string(node) }

// NodeKeys reads the keys that a server's agent has now. There are none if its file is from before they were added.
func NodeKeys(cfg *config.Config, server config.Server) (sealing.Ring, error) {
	if cfg.TLS.Disabled {
		masters, err := readSharedMasters(cfg, server)
		return masters.Derive(nodeLabel(server.Node)), err
	}
	return readRing(File(cfg.TLS.Dir, string(server.Name)), nodeLabel(server.Node))
}

// FindNodeKeys gathers a node's keys from those files of a folder that the caller may read: ca.key, and those of the node's agents.
func FindNodeKeys(dir string, node fleet.NodeName) sealing.Ring {
	shared, _ := readRing(filepath.Join(dir, sharedFile), masterLabel)
	found := shared.Derive(nodeLabel(node))
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".pem" {
			ring, _ := readRing(filepath.Join(dir, entry.Name()), nodeLabel(node))
			found = found.With(ring)
		}
	}
	masters, _ := readMasters(dir)
	return found.With(masters.Derive(nodeLabel(node)))
}

func readRing(path, label string) (sealing.Ring, error) {
	text, err := os.ReadFile(path)
	var ring sealing.Ring
	if err == nil {
		ring, err = sealing.ParsePEM(text, label)
	}
	if err != nil {
		return nil, problem.New(sealing.KeyMissing, "cannot read the keys in %s: %w", path, err).
			WithHint(`Copy the file again from where "tidemark certs" wrote it.`)
	}
	return ring, nil
}

// readMasters takes the first master from the authority's own key, as long as the file lists none. So every copy of a ca.key
// gives the same keys, even one that was put away before there were masters.
func readMasters(dir string) (sealing.Ring, error) {
	path := filepath.Join(dir, AuthorityFile)
	if masters, err := readRing(path, masterLabel); err != nil || len(masters) > 0 {
		return masters, err
	}
	pair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, err
	}
	seed, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	return sealing.Ring{sealing.MasterFrom(seed)}, err
}

// AddMaster starts a new generation of the nodes' keys. Provide then adds those to the agents' files. The earlier ones stay, since
// the archive holds what they have sealed.
func (a *Authority) AddMaster() error {
	path := filepath.Join(a.dir, AuthorityFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return a.writeWithNewMaster(credentialsIn(text))
}

func (a *Authority) writeWithNewMaster(credentials []byte) error {
	masters := append(slices.Clone(a.masters), sealing.NewMaster())
	if err := writeFile(filepath.Join(a.dir, AuthorityFile), append(credentials, masters.PEM(masterLabel)...), 0o600); err != nil {
		return err
	}
	a.masters = masters
	return nil
}

// withNodeKeys gives the content of a holder's file. An agent keeps the keys that it has from an authority that was lost.
func (a *Authority) withNodeKeys(credentials []byte, to Applicant) ([]byte, error) {
	if to.Role != Agent {
		return credentials, nil
	}
	label := nodeLabel(to.Node)
	former, err := readRing(File(a.dir, to.Name), label)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return append(credentials, former.With(a.masters.Derive(label)).PEM(label)...), nil
}

// addNodeKeys brings the keys in an agent's file up to date, and reports whether it lacked one. The certificate stays.
func (a *Authority) addNodeKeys(to Applicant) (bool, error) {
	path := File(a.dir, to.Name)
	text, err := os.ReadFile(path)
	if err != nil || to.Role != Agent {
		return false, err
	}
	updated, err := a.withNodeKeys(credentialsIn(text), to)
	if err != nil || bytes.Equal(updated, text) {
		return false, err
	}
	return true, writeFile(path, updated, 0o600)
}

// credentialsIn gives a file's certificate and private key, which are the blocks without a header.
func credentialsIn(text []byte) (credentials []byte) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if len(block.Headers) == 0 {
			credentials = append(credentials, pem.EncodeToMemory(block)...)
		}
	}
	return credentials
}
