package upgrade

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// dropped names the tables and functions that an update from version 1.0 drops. A test compares it with the scripts.
var dropped = strings.Fields(`
	announcements committed_parts decisions doubtful_options doubtful_passwords dropped_passwords former_options former_role_names
	former_server_names kept_options kept_passwords

	announce at_keeps at_restores end_blockers forget_present_options former_rows hold_replies keep_dropped_password keep_former_options
	last_passing lend_rights open_options option_holders part_announced peer_announce peer_decision prepared_part present_options
	replacement_invariants rewind_kept_passwords rivals roles_dropped_by unannounced_parts user_mapping_sql`)

// A table cannot be given a column with a default while another stores its rows as values, so any such column is in the way too.
const dependantsSQL = `
	WITH ours AS (SELECT oid, reltype, relname FROM pg_class WHERE relnamespace = to_regnamespace('tidemark')),
	gone (class, id, wholly) AS (
		SELECT tableoid, oid, true FROM pg_proc WHERE pronamespace = to_regnamespace('tidemark') AND proname = ANY ($1)
		UNION ALL SELECT 'pg_class'::regclass, oid, true FROM ours WHERE relname = ANY ($1)
		UNION ALL SELECT t.tableoid, unnest(ARRAY[t.oid, typarray]), relname = ANY ($1) FROM ours JOIN pg_type t ON t.oid = reltype)
	SELECT coalesce(min(format('%s depends on %s', pg_describe_object(classid, objid, objsubid), pg_describe_object(class, id, 0))), '')
	FROM gone JOIN pg_depend ON (refclassid, refobjid, deptype) = (class, id, 'n')
	WHERE (wholly OR classid IN ('pg_class'::regclass, 'pg_type'::regclass))
	  AND (pg_identify_object_as_address(classid, objid, objsubid)).object_names[1] <> 'tidemark'`

// requireNoDependants finds what would make the update from version 1.0 fail. That update cannot be rehearsed, since it needs the
// new library, and by then writes are stopped and there is no way back.
func requireNoDependants(ctx context.Context, q database.Querier, server config.Server) error {
	var dependant string
	if err := q.QueryRow(ctx, dependantsSQL, dropped).Scan(&dependant); err != nil {
		return fmt.Errorf("server %q: %w", server.Name, err)
	} else if dependant == "" {
		return nil
	}
	return problem.New(problem.Refused, "cannot upgrade server %q yet: %s, which this release drops or changes", server.Name, dependant).
		WithDetail("Nothing was changed.").WithHint("Drop that object, and run this again.")
}
