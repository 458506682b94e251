package identity

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/sealing"
)

// Without TLS nobody hands out files of keys, yet whoever reads the archive must not learn its rows or secrets. So the agents make the
// masters themselves. Each keeps all that it has seen in a file, from which an etcd that has lost them is filled again.

const sharedFile = "keys.pem"

func sharedPath(cfg *config.Config, server config.Server) string {
	return filepath.Join(cfg.StateDir, string(server.Name), sharedFile)
}

func readSharedMasters(cfg *config.Config, server config.Server) (KeySet, error) {
	masters, err := readKeySet(sharedPath(cfg, server))
	if errors.Is(err, fs.ErrNotExist) {
		return KeySet{}, nil
	}
	return masters, err
}

// MergeMasters adds the masters that the agents share to this agent's file. If they lack one of its own, or there is none yet,
// it gives the text that they should share instead. Otherwise it gives shared.
func MergeMasters(cfg *config.Config, server config.Server, shared string) (string, error) {
	kept, err := readSharedMasters(cfg, server)
	if err != nil {
		return "", err
	}
	theirs, err := sealing.ParsePEM([]byte(shared))
	if err != nil {
		return "", err
	}
	own := kept.Ring(masterLabel)
	all := own.With(theirs[masterLabel])
	if len(all) == 0 {
		// It seals nothing until it has come back from etcd, since another agent's may win.
		return string(sealing.Ring{sealing.NewMaster()}.PEM(masterLabel)), nil
	}
	if len(all) > len(own) {
		err = durable.WriteFile(sharedPath(cfg, server), all.PEM(masterLabel), 0o600)
	}
	return string(all.PEM(masterLabel)), err
}
