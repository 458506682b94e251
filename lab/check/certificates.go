package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func certificateScenarios() []Scenario {
	return []Scenario{{
		Name: "certificates", Summary: "certificates are renewed and revoked, and the authority is changed, by the runbook; no transfer may fail",
		Full: Extent{Faults: 30}, Short: Extent{Faults: 1},
		Setup: func(s *Setup) { s.Layout.Shards, s.Load.Rate = 20, 300 },
		Play:  repeat(changeAuthority),
	}}
}

// changeAuthority follows docs/runbooks/certificates.md. The lab's processes share one folder, so nothing is copied.
func changeAuthority(ctx context.Context, r *Run) error {
	const pickUp = 1500 * time.Millisecond // "within a second"
	certs := func(args ...string) func() error {
		return func() error {
			r.Fault("certs", fmt.Sprint(args))
			_, err := r.Lab.Output(ctx, append([]string{"certs"}, args...)...)
			return errors.Join(err, r.expectWritableFor(ctx, pickUp))
		}
	}
	restartEtcd := func() error {
		for _, site := range topology.Sites() {
			r.Fault("restart", "etcd:"+site)
			if err := r.Lab.Restart(ctx, "etcd:"+site); err != nil {
				return err
			}
			if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
				_, err := r.Lab.Output(ctx, "status", "--check")
				return err
			}); err != nil {
				return err
			}
			if err := r.expectWritableFor(ctx, pickUp); err != nil {
				return err
			}
		}
		return nil
	}
	admitted := func(person string, want bool) func() error {
		return func() error {
			return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
				if _, err := r.Lab.Output(ctx, "--as", person, "points", "--last", "1"); (err == nil) != want {
					return fmt.Errorf("%s should be admitted: %t, but the command gave: %v", person, want, err)
				}
				return nil
			})
		}
	}
	// One person is revoked. Another keeps a certificate of the old authority, which "renew" would otherwise replace.
	revoked, stale := fmt.Sprint("revoked-", r.faultCount()), fmt.Sprint("stale-", r.faultCount())
	path := filepath.Join(r.Lab.TLSDir(), stale+".pem")
	var old []byte
	for _, step := range []func() error{
		certs("issue", revoked), certs("issue", stale), admitted(revoked, true), admitted(stale, true),
		func() (err error) { old, err = os.ReadFile(path); return err },
		certs("revoke", revoked), admitted(revoked, false),
		certs("new-authority"), restartEtcd, certs("renew"), certs("retire-authority"), restartEtcd,
		admitted(stale, true), func() error { return os.WriteFile(path, old, 0o600) }, admitted(stale, false),
		// Streams that were open still rest on the old certificates. New ones must be made with the primary's running agents.
		func() error { return r.Lab.Restart(ctx, "agent:"+r.Standby(), "coordinator:"+r.Standby()) },
		func() error { return r.Recover(ctx) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return r.expectNoFailedTransfer()
}
