package rig

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/tidemark-db/tidemark/lab/topology"
)

// enrolledFile holds tidemark.require_enrolment for one server. It stands for a file in /etc: it lies outside the data
// folder, so it outlives an empty disk and is not part of an old one.
func (l *Lab) enrolledFile(server topology.Process) string {
	return filepath.Join(l.setup.ServersDir, server.Name+".enrolled.conf")
}

func (l *Lab) includeEnrolled(server topology.Process) string {
	return fmt.Sprintf("include_if_exists '%s'", strings.NewReplacer(`'`, `''`, `\`, `\\`, "\n", `\n`).Replace(l.enrolledFile(server)))
}

func (l *Lab) writeEnrolled(server topology.Process) error {
	if l.setup.Mode != Replicated {
		return nil
	}
	return l.postgres.WriteFile(l.enrolledFile(server), []byte("tidemark.require_enrolment = on\n"))
}

// RequireEnrolment does for the targets' servers what the guide tells an operator to do after "tidemark init".
func (l *Lab) RequireEnrolment(ctx context.Context, targets ...string) error {
	servers, err := l.Select(only(topology.Server, targets)...)
	if err != nil {
		return err
	}
	return inParallel(ctx, servers, l.requireEnrolment)
}

func (l *Lab) requireEnrolment(ctx context.Context, server topology.Process) error {
	if err := l.writeEnrolled(server); err != nil {
		return err
	}
	// "tidemark remove" overrides the file.
	if err := l.exec(ctx, server, "ALTER SYSTEM RESET tidemark.require_enrolment"); err != nil {
		return err
	}
	if err := l.exec(ctx, server, "SELECT pg_reload_conf()"); err != nil {
		return err
	}
	return until(ctx, server.Name+" requires its enrolment", func() error { return l.expect(ctx, server, "SELECT tidemark.enrolment_required()") })
}
