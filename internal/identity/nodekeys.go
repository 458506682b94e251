package identity

import (
	"bytes"
	"encoding/pem"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
)

// NodeKeys reads the keys with which a server's agent seals its node's secrets. There are none if its file is from before they were added.
func NodeKeys(cfg *config.Config, server config.Server) (sealing.Ring, error) {
	keys, err := agentKeys(cfg, server)
	return keys.Ring(nodeLabel(server.Node)), err
}

func agentKeys(cfg *config.Config, server config.Server) (KeySet, error) {
	if cfg.TLS.Disabled {
		return readSharedMasters(cfg, server)
	}
	return readKeySet(File(cfg.TLS.Dir, string(server.Name)))
}

// FindNodeKeys gathers the keys to a node's secrets from those files of a folder that the caller may read: ca.key, and those of the node's
// agents. needed names generations that may be newer than the folder's ca.key.
func FindNodeKeys(dir string, node fleet.NodeName, needed ...string) sealing.Ring {
	keys := findKeys(dir)
	for _, id := range needed {
		keys.recall(id)
	}
	return keys.Ring(nodeLabel(node))
}

// AddMaster starts a new generation of keys. Provide then adds those to the holders' files. The earlier ones stay, since
// the archive holds what they have sealed.
func (a *Authority) AddMaster() error {
	text, err := os.ReadFile(filepath.Join(a.dir, AuthorityFile))
	if err != nil {
		return err
	}
	return a.writeWithNewMaster(credentialsIn(text))
}

// RecoverMaster puts a generation back into a ca.key that was copied before the generation began. It starts a new one too, since
// nothing here says whether the recovered one was given up after a theft.
func (a *Authority) RecoverMaster(id string) error {
	if !a.keys.recall(id) {
		return problem.New(sealing.KeyMissing, "cannot recover key %q: the authority in %s did not make it", id, a.dir).
			WithHint("Give the 16 digits that the error names, and use a copy of the %s of the authority of that time.", AuthorityFile)
	}
	return a.AddMaster()
}

// writeWithNewMaster gives a new authority its first generation.
func (a *Authority) writeWithNewMaster(credentials []byte) (err error) {
	if a.keys.seed, err = seedIn(credentials); err != nil {
		return err
	}
	a.keys.recall(sealing.NewID(a.keys.seed))
	return a.write(credentials)
}

func (a *Authority) write(credentials []byte) error {
	return writeFile(filepath.Join(a.dir, AuthorityFile), append(credentials, a.keys.Ring(masterLabel).PEM(masterLabel)...), 0o600)
}

// withKeys gives the content of a holder's file. It also gets those of its keys that the folder's files have from an authority that was lost.
func (a *Authority) withKeys(credentials []byte, to Applicant) ([]byte, error) {
	// A file that cannot be read may have the last copy of such a key, and must not be replaced.
	if _, err := readKeySet(File(a.dir, to.Name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, label := range to.labels() {
		credentials = append(credentials, a.keys.Ring(label).PEM(label)...)
	}
	return credentials, nil
}

// addKeys brings the keys in a holder's file up to date, and reports whether it lacked one. The certificate stays.
func (a *Authority) addKeys(to Applicant) (bool, error) {
	path := File(a.dir, to.Name)
	text, err := os.ReadFile(path)
	if err != nil {
		return false, err
	}
	updated, err := a.withKeys(credentialsIn(text), to)
	if err != nil || bytes.Equal(updated, text) {
		return false, err
	}
	return true, writeFile(path, updated, 0o600)
}

// audits reports whether a viewer's file is an auditor's. The certificate does not say so, since the two may do the same on the network.
func (a *Authority) audits(name string) bool {
	keys, _ := readKeySet(File(a.dir, name))
	return len(keys.Ring(archiveLabel)) > 0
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
