package pgtest

import (
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
)

func TestServerSurvivesACrash(t *testing.T) {
	s := Start(t)
	s.Crash()
	s.Boot()
	s.Exec("SELECT FROM tidemark.node")
}

// As root, a lab in a private folder keeps its servers elsewhere. So only other users would meet this there.
func TestTheExtensionLoadsFromAFolderWithAQuoteInItsName(t *testing.T) {
	s := New(t)
	install, err := pgserver.NewInstall(filepath.Join(BinDir(), "extension"), filepath.Join(filepath.Dir(s.Dir), "it's here"))
	Must(t, err)
	Must(t, s.Init())
	Must(t, s.Configure(install.Settings...))
	s.Boot()
	s.Exec("CREATE EXTENSION tidemark")
}
