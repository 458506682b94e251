package database

import (
	"context"
	"path/filepath"
	"strings"

	"github.com/tidemark-db/tidemark/internal/config"
)

// Shortfall is a safeguard that a server lacks. "tidemark init" refuses such a server, and "tidemark doctor" lists it.
type Shortfall struct {
	Fact, Fix string
	// Waiver is the word with which the configuration does without it. It is empty if nothing can.
	Waiver config.Waiver
}

// safeguards is what a server says of them.
type safeguards struct {
	NarrowLogins   bool              `json:"narrow_logins"`
	PagesUnchecked bool              `json:"pages_unchecked"`
	Replica        bool              `json:"replica"`
	Database       string            `json:"database"`
	Settings       map[string]string `json:"settings"`
	// Lines are in the order in which the server reads them. What its command line sets comes last, with no file.
	Lines []fileSetting `json:"lines"`
}

// fileSetting is one line of a configuration file.
type fileSetting struct {
	Name, Value, File string
}

const safeguardsSQL = `
WITH fence (name) AS (VALUES ('shared_preload_libraries'), ('tidemark.database'), ('tidemark.require_enrolment'))
SELECT json_build_object(
    'narrow_logins', (SELECT count(*) = 2 FROM pg_roles WHERE rolname IN ('tidemark_peer', 'tidemark_lease') AND rolcanlogin AND NOT rolsuper
                         AND has_database_privilege(oid, current_database(), 'CONNECT')),
    'pages_unchecked', NOT ` + pagesCheckedSQL + `,
    'replica', pg_is_in_recovery(),
    'database', current_database(),
    'settings', (SELECT json_object_agg(name, setting) FROM pg_settings
                 WHERE name IN ('data_directory', 'fsync', 'synchronous_standby_names', 'max_slot_wal_keep_size', 'allow_alter_system',
                                'tidemark.database', 'tidemark.missing_waiver_note')),
    'lines', (SELECT json_agg(json_build_object('name', name, 'value', setting, 'file', sourcefile) ORDER BY seqno) FROM (
        SELECT name, setting, sourcefile, seqno FROM pg_file_settings JOIN fence USING (name)
        UNION ALL
        SELECT name, setting, '', NULL FROM pg_settings JOIN fence USING (name) WHERE source = 'command line') lines))`

// Shortfalls lists the safeguards that a server lacks, whether or not the configuration waives them. It needs a superuser.
func Shortfalls(ctx context.Context, q Querier, server config.Server, node config.Node) ([]Shortfall, error) {
	var s safeguards
	if err := q.QueryRow(ctx, safeguardsSQL).Scan(&s); err != nil {
		return nil, err
	}
	found := s.shortfalls(len(node.Servers) > 1)
	unverified, err := trustsAnybody(server.Conninfo)
	if unverified {
		found = append(found, Shortfall{Waiver: config.VerifiedServers,
			Fact: "the conninfo does not verify the server's certificate, so whoever answers at its address gets a superuser's login and the rows",
			Fix:  "Turn on ssl in PostgreSQL, and add sslmode=verify-full and sslrootcert to the conninfo."})
	}
	return found, err
}

func (s safeguards) shortfalls(hasReplicas bool) (found []Shortfall) {
	if s.Settings["fsync"] != "on" {
		found = append(found, Shortfall{Fact: "fsync is off, so a crash could lose commits, and an enrolled primary refuses them",
			Fix: "ALTER SYSTEM SET fsync = on; then reload."})
	}
	if hasReplicas && !s.Replica && s.Settings["synchronous_standby_names"] == "" {
		found = append(found, Shortfall{Fact: "the node has replicas but none is synchronous, so a leader move could lose commits, and an enrolled primary refuses them",
			Fix: "Name the replicas in synchronous_standby_names; then reload. With Patroni, set synchronous_mode_strict."})
	}
	if s.Settings["allow_alter_system"] == "off" {
		found = append(found, Shortfall{Fact: "allow_alter_system is off, so the agent cannot set the switches of the fence",
			Fix: "Turn it on in postgresql.conf; then reload."})
	}
	if !s.NarrowLogins {
		found = append(found, Shortfall{Waiver: config.NarrowRoles,
			Fact: "the roles tidemark_peer and tidemark_lease cannot log in, so other machines need this server's superuser password",
			Fix:  "Create them with LOGIN and CONNECT on the database, and no other right. docs/concepts/security.md says which machine needs which password."})
	}
	if s.Settings["max_slot_wal_keep_size"] == "-1" {
		found = append(found, Shortfall{Waiver: config.WALBound,
			Fact: "max_slot_wal_keep_size has no limit, so a stuck standby can fill the primary's disk and stop writes",
			Fix:  "ALTER SYSTEM SET max_slot_wal_keep_size = '100GB'; then reload. Choose what the WAL's disk can spare."})
	}
	if isOff(s.value("tidemark.require_enrolment", "on", isAlterSystem)) {
		found = append(found, Shortfall{Fact: "tidemark.require_enrolment is turned off in a file or on the command line, so with an empty disk this server would take writes",
			Fix: "Take it out there. Until the server is enrolled, turn it off with ALTER SYSTEM instead."})
	}
	if file := s.Settings["tidemark.missing_waiver_note"]; file != "" {
		found = append(found, Shortfall{Fact: "the server cannot note the end of its waiver, so a backup from before \"tidemark init\" would take writes here",
			Fix: "Let PostgreSQL's user create " + file + "; then reload."})
	}
	if lost := s.wrongWithout(noFile); lost != "" && s.Database != "" && s.Settings["tidemark.database"] == s.Database {
		found = append(found, Shortfall{Fact: lost + " has been changed in the server's files, so its next start would run without Tidemark",
			Fix: "Find the line that wins with: SELECT * FROM pg_file_settings WHERE name = '" + lost + "' ORDER BY seqno DESC; and correct it."})
	}
	const move = `Run "tidemark-require-enrolment" on that machine. Without Debian's packages, put shared_preload_libraries and tidemark.database ` +
		"on the server's command line, or in a file outside the data directory that it reads at every start."
	if lost := s.lostWithout(isAlterSystem); lost != "" {
		found = append(found, Shortfall{Fact: lost + " is set only by ALTER SYSTEM, so with an empty disk this server would take writes", Fix: move})
	} else if lost := s.lostWithout(s.isInDataDirectory); lost != "" {
		found = append(found, Shortfall{Waiver: config.OutsideSettings, Fix: move,
			Fact: lost + " is set only in the data directory, so with an empty disk this server would take writes"})
	}
	if s.PagesUnchecked {
		found = append(found, uncheckedPages)
	}
	return found
}

func isAlterSystem(file string) bool { return filepath.Base(file) == "postgresql.auto.conf" }

func (s safeguards) isInDataDirectory(file string) bool {
	relative, err := filepath.Rel(s.Settings["data_directory"], file)
	return err == nil && filepath.IsLocal(relative)
}

// value is what a setting would be if some of the server's files were lost.
func (s safeguards) value(name, unset string, lost func(file string) bool) string {
	for _, line := range s.Lines {
		if line.Name == name && (line.File == "" || !lost(line.File)) {
			unset = line.Value
		}
	}
	return unset
}

// lostWithout names a setting that the fence needs, and that is right only thanks to some files. It gives "" if there is none.
func (s safeguards) lostWithout(files func(string) bool) string {
	if s.wrongWithout(noFile) != "" {
		return "" // it is wrong anyway, which is reported as that
	}
	return s.wrongWithout(files)
}

// wrongWithout names a setting that the fence needs, and that would be wrong at a start without some files.
func (s safeguards) wrongWithout(lost func(string) bool) string {
	switch {
	case !strings.Contains(s.value("shared_preload_libraries", "", lost), "tidemark"):
		return "shared_preload_libraries"
	case s.value("tidemark.database", "postgres", lost) != s.Database:
		return "tidemark.database"
	}
	return ""
}

func noFile(string) bool { return false }

// isOff reads a Boolean as PostgreSQL does, which takes any unambiguous start of a word.
func isOff(value string) bool {
	value = strings.ToLower(value)
	return value == "0" || strings.HasPrefix(value, "of") || strings.HasPrefix(value, "f") || strings.HasPrefix(value, "n")
}
