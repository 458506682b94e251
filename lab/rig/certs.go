package rig

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
)

// TLSDir holds the lab's authority and every certificate, an operator's and a viewer's among them.
func (l *Lab) TLSDir() string { return l.path("tls") }

// certify issues the certificates that a configuration needs. The hosts of a lab over several machines each issue their
// own, from the one authority in the topology.
func (l *Lab) certify(c *config.Config) error {
	if c.TLS.Disabled {
		return nil
	}
	if shared := l.Topology.Authority; shared != nil {
		err := os.MkdirAll(c.TLS.Dir, 0o755)
		for name, content := range shared {
			err = errors.Join(err, os.WriteFile(filepath.Join(c.TLS.Dir, filepath.Base(name)), content, 0o600))
		}
		if err != nil {
			return err
		}
	}
	_, err := identity.Provide(c, identity.DefaultLifetime, false)
	return err
}
