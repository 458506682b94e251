package identity

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/sealing"
)

// Without TLS nobody hands out files of keys, yet whoever reads the archive must not learn its secrets. So the agents make the
// masters themselves. Each keeps all that it has seen in a file, from which an etcd that has lost them is filled again.

const sharedFile = "keys.pem"

func sharedPath(cfg *config.Config, server config.Server) string {
	return filepath.Join(cfg.StateDir, string(server.Name), sharedFile)
}

func readSharedMasters(cfg *config.Config, server config.Server) (sealing.Ring, error) {
	masters, err := readRing(sharedPath(cfg, server), masterLabel)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return masters, err
}

// MergeMasters adds the masters that the agents share to this agent's file. If they lack one of its own, or there is none yet,
// it gives the text that they should share instead. Otherwise it gives shared.
func MergeMasters(cfg *config.Config, server config.Server, shared string) (string, error) {
	own, err := readSharedMasters(cfg, server)
	if err != nil {
		return "", err
	}
	theirs, err := sealing.ParsePEM([]byte(shared), masterLabel)
	if err != nil {
		return "", err
	}
	all := own.With(theirs)
	if len(all) == 0 {
		// It seals nothing until it has come back from etcd, since another agent's may win.
		return string(sealing.Ring{sealing.NewMaster()}.PEM(masterLabel)), nil
	}
	if len(all) > len(own) {
		err = durable.WriteFile(sharedPath(cfg, server), all.PEM(masterLabel), 0o600)
	}
	return string(all.PEM(masterLabel)), err
}
