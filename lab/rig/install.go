package rig

import (
	"context"
	"path/filepath"
	"strings"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// installLibrary puts the lines that load the extension into a file of their own, and gives the line that reads it. The file
// stands for one in /etc: it lies outside every data folder, so it outlives an empty disk and is not part of an old one.
func installLibrary(postgres *pgserver.Install, serversDir string) (include string, err error) {
	if err := postgres.Own(serversDir); err != nil {
		return "", err
	}
	return includeLibrary(serversDir), postgres.WriteFile(filepath.Join(serversDir, "library.conf"), []byte(strings.Join(postgres.Settings, "\n")+"\n"))
}

func includeLibrary(serversDir string) string {
	return "include " + pgserver.Quote(filepath.Join(serversDir, "library.conf"))
}

// installLeader makes a leader as an operator who follows the guide has it before "tidemark init". Its replicas copy its waiver.
func (l *Lab) installLeader(ctx context.Context, server topology.Process) error {
	if l.setup.Mode == Plain {
		return l.makeLeader(ctx, server)
	}
	return l.makeLeader(ctx, server, pgserver.Waiver)
}

// awaitFences waits until the agents have ended the waivers, so that no snapshot of a disk holds one by chance.
func (l *Lab) awaitFences(ctx context.Context) error {
	return inParallel(ctx, l.local(topology.Server), func(ctx context.Context, server topology.Process) error {
		return l.whileNoneCrashed(ctx, server.Name+" requires its enrolment", func() error { return l.expect(ctx, server, "SELECT tidemark.enrolment_required()") })
	})
}
