package prepare

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
)

// Change is one setting and its new value. A list has several.
type Change struct {
	Name   string   `json:"name"`
	Values []string `json:"values"`
}

func (c Change) String() string { return c.Name + " = " + strings.Join(c.Values, ", ") }

// setting is what the server uses now, and what it would use after a restart.
type setting struct {
	Now, Next string
	// Fixed says that the command line gives it, so no file can.
	Fixed bool
}

// facts are what a plan is made from.
type facts struct {
	Settings   map[string]setting
	OtherSlots int
	Tables     int
	Replica    bool
	Roles      []string
}

// loaded reports whether the library runs. Until then the server has no setting of ours, or only a placeholder that it does not list.
func (f facts) loaded() bool { return f.Settings["tidemark.database"].Now != "" }

// plan gives the settings that are not yet as Tidemark needs them. It lowers nothing, and takes nothing out of a list.
func plan(f facts, agent config.Agent, databaseName, walLimit string, hasReplicas bool) (changes []Change) {
	set := func(name string, values ...string) { changes = append(changes, Change{name, values}) }
	ensure := func(name, value string) {
		if f.Settings[name].Next != value {
			set(name, value)
		}
	}
	join := func(name string) {
		if have := splitList(f.Settings[name].Next); !slices.Contains(have, "tidemark") && !slices.Contains(have, "$libdir/tidemark") {
			set(name, append(have, "tidemark")...)
		}
	}
	number := func(name string) int {
		n, _ := strconv.Atoi(f.Settings[name].Next)
		return n
	}

	join("shared_preload_libraries")
	ensure("tidemark.database", databaseName)
	// A server that has the library is fenced on purpose, and may be a new disk of a running deployment.
	if !f.loaded() {
		ensure("tidemark.require_enrolment", "off")
	}
	if _, listed := f.Settings["output_plugin_libraries"]; listed {
		join("output_plugin_libraries")
	}
	ensure("wal_level", "logical")
	if f.Settings["max_slot_wal_keep_size"].Next == "-1" {
		set("max_slot_wal_keep_size", walLimit)
	}
	if hasReplicas && !slices.Contains([]string{"on", "true", "yes", "1"}, strings.ToLower(f.Settings["hot_standby_feedback"].Next)) {
		set("hot_standby_feedback", "on")
	}
	connections := number("max_connections")
	if more := database.AmpleReserve(agent) - number("superuser_reserved_connections"); more > 0 {
		connections += more // applications keep as many as they have
		set("superuser_reserved_connections", strconv.Itoa(database.AmpleReserve(agent)))
		set("max_connections", strconv.Itoa(connections))
	}
	for _, need := range append(database.Needs(connections, f.OtherSlots), database.LockNeed(f.Tables, connections, number("max_prepared_transactions"))) {
		if number(need.Setting) < need.Least {
			set(need.Setting, fmt.Sprint(need.Advised))
		}
	}
	return changes
}

// splitList reads names as PostgreSQL does: commas divide them, and double quotes protect commas and spaces.
func splitList(text string) (names []string) {
	quoted := false
	for _, name := range strings.FieldsFunc(text, func(r rune) bool {
		quoted = quoted != (r == '"')
		return r == ',' && !quoted
	}) {
		if name = strings.TrimSpace(name); len(name) >= 2 && name[0] == '"' {
			name = strings.ReplaceAll(name[1:len(name)-1], `""`, `"`)
		}
		if name != "" {
			names = append(names, name)
		}
	}
	return names
}
