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

func TestTheListOfVouchedBlocksIsNotBegunAgain(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, lost := range [][]string{{VouchedFile}, {VouchedFile, issuedDir}} {
		dir := t.TempDir()
		a, err := OpenAuthority(dir, "d")
		must(err)
		must(a.Issue(Applicant{Role: Operator, Name: "alice"}, DefaultLifetime))
		must(a.Issue(Applicant{Role: Agent, Name: "first", Cluster: "west", Node: "n0"}, DefaultLifetime))
		must(a.Revoke("alice"))
		must(a.Revoke("first"))
		must(AddVouched(dir, []byte("blocks")))
		for _, name := range lost {
			must(os.RemoveAll(filepath.Join(dir, name)))
		}
		must(a.Issue(Applicant{Role: Operator, Name: "bob"}, DefaultLifetime))
		must(a.Issue(Applicant{Role: Agent, Name: "second", Cluster: "west", Node: "n1"}, DefaultLifetime))
		must(a.Revoke("bob"))
		if err := a.Revoke("second"); !problem.Has(err, problem.BadConfig) {
			t.Errorf("without %v, the revocation of an agent gave %v", lost, err)
		}
		if err := AddVouched(dir, []byte("more")); !problem.Has(err, problem.BadConfig) {
			t.Errorf("without %v, vouching gave %v", lost, err)
		}
		must(os.WriteFile(filepath.Join(dir, VouchedFile), nil, 0o600))
		must(a.Revoke("second"))
	}
}
