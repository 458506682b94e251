package cli

import (
	"context"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

func (c *certs) revoke(cmd *cobra.Command, args []string) error {
	return c.run(func(cfg *config.Config, _ []string) error {
		name := args[0]
		a, issued, err := issuedTo(cfg, name)
		if err != nil {
			return err
		}
		before, err := identity.ReadRevocations(cfg.TLS.Dir)
		if err != nil {
			return err
		}
		// The revocation comes first, so that it does not wait for the archive.
		if err := a.Revoke(name); err != nil {
			return err
		}
		// What an earlier key has signed since its own revocation must stay refused.
		repeated := !slices.ContainsFunc(issued, func(h identity.Holder) bool { return !h.Revoked })
		_, listed, err := vouchFor(cmd.Context(), cfg, issued, before, false)
		var refused []string
		if err == nil && repeated {
			refused, _, err = vouchFor(cmd.Context(), cfg, issued, identity.Revocations{}, true)
		}
		if err != nil {
			return problem.New(archive.Unavailable, "%q is revoked, but could not list what it has signed in the archive: %v", name, err).
				WithHint(`Copy %s to every machine. The agent's objects are not believed until "tidemark certs vouch %s" has run.`, identity.RevokedFile, name)
		}
		if len(refused) > 0 {
			return problem.New(problem.Refused, "%q was revoked before, and %d objects that it has signed are not believed", name, len(refused)).
				WithDetail("The first is %s.", refused[0]).
				WithHint(`If that revocation was interrupted, run "tidemark certs vouch %s". If a thief may have written them, move them away first.`, name)
		}
		if !listed {
			return c.wrote(cfg, []string{identity.RevokedFile}, "Copy it to every machine.")
		}
		return c.wrote(cfg, []string{identity.VouchedFile, identity.RevokedFile}, "Copy them to every machine, in that order.")
	})(cmd, args)
}

func (c *certs) vouch(cmd *cobra.Command, args []string) error {
	return c.run(func(cfg *config.Config, _ []string) error {
		_, issued, err := issuedTo(cfg, args[0])
		if err != nil {
			return err
		}
		issued = slices.DeleteFunc(issued, func(h identity.Holder) bool { return !h.Revoked })
		objects, listed, err := vouchFor(cmd.Context(), cfg, issued, identity.Revocations{}, false)
		if err != nil {
			return err
		}
		if !listed {
			return problem.New(problem.BadConfig, "cannot vouch for %q: no revoked key of that name can have signed in an archive", args[0]).
				WithHint(`Name an agent that "tidemark certs revoke" has revoked, in a deployment that has archive.url.`)
		}
		added := fmt.Sprintf("Copy it to every machine. It now vouches for %d more objects.", len(objects))
		return c.wrote(cfg, []string{identity.VouchedFile}, strings.Join(append([]string{added}, objects...), "\n  "))
	})(cmd, args)
}

func issuedTo(cfg *config.Config, name string) (*identity.Authority, []identity.Holder, error) {
	a, err := identity.OpenAuthority(cfg.TLS.Dir, cfg.Deployment)
	if err != nil {
		return nil, nil, err
	}
	issued, err := a.Issued(name)
	return a, issued, err
}

// vouchFor lists what the holders' revoked certificates have signed in the archive, and gives the objects that this adds. That includes
// certificates that the folder has no record of, and leaves out those in except. It does nothing if there is no archive, or no agent among them.
func vouchFor(ctx context.Context, cfg *config.Config, holders []identity.Holder, except identity.Revocations, onlyLook bool) (objects []string, listed bool, err error) {
	if cfg.Archive.URL == "" || cfg.TLS.Disabled {
		return nil, false, nil
	}
	store, err := archive.Open(cfg)
	if err != nil {
		return nil, false, err
	}
	revoked, err := identity.ReadRevocations(cfg.TLS.Dir)
	if err != nil {
		return nil, false, err
	}
	isMeant := func(certificate *x509.Certificate) bool {
		who, err := identity.Of(certificate)
		return err == nil && revoked.Has(certificate) && !except.Has(certificate) &&
			slices.ContainsFunc(holders, func(h identity.Holder) bool { return h.Name == who.Name })
	}
	var vouchers []*archive.Voucher
	for _, h := range holders {
		if h.Role == identity.Agent && !slices.ContainsFunc(vouchers, func(v *archive.Voucher) bool { return v.Node == h.Node }) {
			vouchers = append(vouchers, &archive.Voucher{Archive: store, Node: h.Node, Keys: isMeant, OnlyLook: onlyLook})
		}
	}
	if len(vouchers) == 0 {
		return nil, false, nil
	}
	// An agent that shares this tls.dir goes on writing until it has noticed the revocation. The second pass is for those objects.
	for _, pause := range []time.Duration{0, 3 * identity.RereadAfter} {
		if err := supervise.Pause(ctx, pause); err != nil {
			return nil, false, err
		}
		for _, v := range vouchers {
			added, err := v.Vouch(ctx)
			if err != nil {
				return nil, false, err
			}
			objects = append(objects, added...)
		}
	}
	return objects, true, nil
}
