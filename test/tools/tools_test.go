// Package tools_test uses real tools and frameworks on a replicated database, as a payments company's engineers would.
//
// Each tool has a script in testdata with two functions. "first" installs the tool's schema, migrates it and does some
// work. "again" goes on with that work on the new primary after a switchover. A script fails if its tool does.
package tools_test

import (
	"flag"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

var all = flag.Bool("all", false, `try every tool in a lab of its own ("make test-tools" installs them)`)

type tool struct {
	name string // of its script
	// light tools need only what "make test" installs, and are tried by it. They share a lab, unless they must be alone.
	light, alone bool
	preload      string   // a library for shared_preload_libraries
	needs        []string // extensions of a light tool that not every installation has
	settings     []string // lines for every postgresql.conf
}

var tools = []tool{
	// Frameworks and their migrations.
	{name: "django", light: true},
	{name: "activerecord"},
	{name: "alembic"},
	{name: "sequelize"},
	{name: "knex"},
	{name: "typeorm"},
	{name: "gorm"},
	{name: "jdbc"},
	// Migration tools.
	{name: "node-pg-migrate"},
	{name: "goose"},
	{name: "golang-migrate"},
	{name: "sqitch"},
	// Job queues.
	{name: "pg-boss"},
	{name: "graphile-worker"},
	{name: "river"},
	// Extensions.
	{name: "contrib", light: true},
	{name: "postgres_fdw", light: true},
	{name: "pg_partman"},
	{name: "pg_repack"},
	{name: "periods"},
	{name: "orafce"},
	{name: "types"},
	{name: "pgtap"},
	{name: "plpython"},
	{name: "pglogical", preload: "pglogical"},
	{name: "pg_cron", preload: "pg_cron", settings: []string{"cron.use_background_workers = on", "cron.log_run = off"}},
	{name: "postgis", light: true, alone: true, needs: []string{"postgis"}},
	{name: "pgaudit", light: true, alone: true, needs: []string{"pgaudit"}, preload: "pgaudit", settings: []string{"pgaudit.log = 'all'"}},
	// Load, pooling and maintenance.
	{name: "pgbench", light: true},
	{name: "sysbench"},
	{name: "pgbouncer", light: true},
	{name: "maintenance", light: true},
	// Moving data in and out.
	{name: "pg_dump", light: true, alone: true},
	{name: "pgbackrest", settings: []string{"archive_mode = on", "archive_command = 'true'"}},
	{name: "pgloader"},
	{name: "wal2json"},
	{name: "publication"},
}

func TestTools(t *testing.T) {
	inOneLab := func(name string, tools ...tool) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			try(t, tools...)
		})
	}
	var together []tool
	for _, one := range tools {
		switch {
		case *all, one.light && one.alone:
			inOneLab(one.name, one)
		case one.light:
			together = append(together, one)
		}
	}
	if len(together) > 0 {
		inOneLab("together", together...)
	}
}

// try takes a database that the tools have used through all that Tidemark can do with it.
func try(t *testing.T, tools ...tool) {
	for _, one := range tools {
		pgtest.Needs(t, one.needs...)
	}
	s := startSite(t, tools)
	for _, one := range tools {
		s.use(one, "first")
	}
	s.standbyMustEqualPrimary("the stream")
	s.restoreMustEqualPrimary("a restore that replays the migrations")

	s.switchOver()
	for _, one := range tools {
		s.use(one, "again")
	}
	s.standbyMustEqualPrimary("the stream after a switchover")

	s.loseStandbyDisk()
	s.standbyMustEqualPrimary("a lost disk")
	s.copyAfresh()
	s.standbyMustEqualPrimary("a fresh copy")
	s.restoreMustEqualPrimary("a restore from the copy's base backup")

	s.switchOver()
	for _, one := range tools {
		s.use(one, "again")
	}
	s.standbyMustEqualPrimary("the stream from the copy")
}
