package doctor

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// checkEnrolment looks at tidemark.require_enrolment. All else that fences a server is in its database, and is lost with
// it. The setting is due once the server has had a lease or is a standby: any sooner, it would stop the primary's writes.
func (c serverCheck) checkEnrolment(all *facts) {
	const fix = `Run "tidemark-require-enrolment" on that machine. Without Debian's packages, put tidemark.require_enrolment = on, ` +
		"shared_preload_libraries and tidemark.database in a file outside the data directory that the server reads at every start; then reload."
	required := c.Settings["tidemark.require_enrolment"] == "on"
	switch {
	case !c.enrolled() && required && all.fleet != nil && slices.Contains(all.fleet.Role.Nodes, c.server.Node):
		c.fail(Extension, "the server has lost its enrolment, and so refuses writes", "Follow docs/runbooks/lost-enrolment.md.")
	case !c.enrolled() && required:
		c.warn(Settings, "tidemark.require_enrolment is on before the server is enrolled, so it refuses writes",
			`If applications use it now, turn that off until "tidemark init" has finished.`)
	case c.scope == nil || !c.scope.Armed:
	case !required && filepath.Base(c.RequiredIn) == "postgresql.auto.conf":
		c.fail(Settings, "ALTER SYSTEM has turned tidemark.require_enrolment off", "ALTER SYSTEM RESET tidemark.require_enrolment; then reload.")
	case !required:
		c.fail(Settings, "tidemark.require_enrolment is off, so after a restore or with an empty disk this server would take writes", fix)
	case c.lostWithDisk("postgresql.auto.conf") != "":
		c.fail(Settings, c.lostWithDisk("postgresql.auto.conf")+" is set only by ALTER SYSTEM, so with an empty disk this server would take writes", fix)
	case c.RequiredIn != "" && isWithin(c.Settings["data_directory"], c.RequiredIn):
		c.warn(Settings, fmt.Sprintf("tidemark.require_enrolment is set in %s, and would be lost with the data directory", filepath.Base(c.RequiredIn)),
			"That is safe only if a tool such as Patroni writes that file before every start. Otherwise: "+fix)
	case c.lostWithDisk("") != "":
		c.warn(Settings, c.lostWithDisk("")+" is set in the data directory, and would be lost with it",
			"That is safe only if a tool such as Patroni writes that file before every start. Otherwise: "+fix)
	}
}

// fileSetting is one line of a configuration file.
type fileSetting struct {
	Name, Value, File string
}

// loadingSQL gives the lines that load the library for a database, in the order in which the server reads them.
const loadingSQL = `
SELECT coalesce(json_agg(json_build_object('name', name, 'value', setting, 'file', sourcefile) ORDER BY seqno), '[]')
FROM pg_file_settings f JOIN (SELECT name FROM pg_settings WHERE source <> 'command line') s USING (name)
WHERE name IN ('shared_preload_libraries', 'tidemark.database')`

// lostWithDisk names a setting that tidemark.require_enrolment needs, and that would be wrong without the data directory, or
// without just one file of it. It gives "" if there is none.
func (c serverCheck) lostWithDisk(file string) string {
	left := map[string]string{"shared_preload_libraries": "", "tidemark.database": "postgres"}
	lost := map[string]bool{}
	for _, line := range c.loading {
		if isWithin(c.Settings["data_directory"], line.File) && (file == "" || file == filepath.Base(line.File)) {
			lost[line.Name] = true
		} else {
			left[line.Name] = line.Value
		}
	}
	switch {
	case lost["shared_preload_libraries"] && !strings.Contains(left["shared_preload_libraries"], "tidemark"):
		return "shared_preload_libraries"
	case lost["tidemark.database"] && left["tidemark.database"] != c.Database:
		return "tidemark.database"
	}
	return ""
}

func isWithin(dir, path string) bool {
	relative, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(relative)
}
