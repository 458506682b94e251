package identity

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark-db/tidemark/internal/problem"
)

func TestNoFileForEveryMachineIsWrittenWithoutTheOneThatItReplaces(t *testing.T) {
	for _, lost := range []string{TrustFile, RevokedFile} {
		dir := t.TempDir()
		a, err := OpenAuthority(dir, "d")
		if err == nil {
			err = a.Issue(Applicant{Role: Operator, Name: "alice"}, DefaultLifetime)
		}
		if err == nil {
			err = os.Remove(filepath.Join(dir, lost))
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := a.Revoke("alice"); !problem.Has(err, problem.BadConfig) {
			t.Errorf("without %s, a revocation gave %v", lost, err)
		}
		if err := a.Replace(); !problem.Has(err, problem.BadConfig) {
			t.Errorf("without %s, a new authority gave %v", lost, err)
		}
	}
}
