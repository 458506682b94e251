package verify

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"lukechampine.com/blake3"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	dumpPurpose = "verify dump"
	// A migration waits about this long for a dump, and so do the queries behind it.
	dumpYieldEvery = 50 * time.Millisecond
)

// object names one thing in a schema, or one aspect of a role, by pg_dump's word for its kind where there is one.
type object struct{ kind, schema, name string }

func objectOf(step *wire.CopyStep) object {
	return object{step.Kind, step.Schema, strings.TrimPrefix(step.Name, step.Schema+".")}
}

// inventory is what one server has besides rows. Each agent describes its own server, and during an upgrade the two are of different
// releases. So an object's text may depart from the former release's only once the extension is updated.
type inventory struct {
	digests     map[object]fleet.Digest
	fingerprint *wire.Fingerprint // nil from a peer that knows none
	ownRoles    []string          // which are left out, with the privileges that they have
	// Every schema change up to from is in it, and none after through.
	from, through fleet.Timestamp
}

// readRoles describes the roles and what else pg_dump leaves out, apart from the roles named in $1.
//
// A role that the primary has dropped stays on the standby if it owns something local there, but cannot log in. So a role that
// is in use and cannot log in is marked, and is not missed on a server that lacks it.
const readRoles = `
	WITH roles AS (SELECT * FROM pg_authid WHERE rolname !~ '^pg_' AND rolname <> ALL ($1)),
	here AS (SELECT * FROM pg_database WHERE datname = current_database()),
	grants AS (
		SELECT 'DATABASE' AS kind, '' AS name, a.* FROM here, aclexplode(coalesce(datacl, acldefault('d', datdba))) a
		UNION ALL SELECT 'PARAMETER', parname, a.* FROM pg_parameter_acl, aclexplode(paracl) a)
	SELECT CASE WHEN NOT rolcanlogin AND oid IN (SELECT refobjid FROM pg_shdepend) THEN '` + kindGroupInUse + `' ELSE '` + kindRole + `' END, rolname::text,
	       (rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication, rolbypassrls, rolconnlimit,
	        coalesce(rolvaliduntil, 'infinity') AT TIME ZONE 'UTC', shobj_description(oid, 'pg_authid'))::text
	FROM roles
	UNION ALL
	SELECT 'PASSWORD', rolname, rolpassword FROM roles WHERE rolpassword IS NOT NULL AND rolcanlogin
	UNION ALL
	SELECT 'MEMBERSHIP', format('%s in %s', rolname, roleid::regrole),
	       (bool_or(admin_option), bool_or((to_jsonb(m) ->> 'inherit_option')::boolean), bool_or((to_jsonb(m) ->> 'set_option')::boolean))::text
	FROM pg_auth_members m JOIN roles r ON r.oid = member GROUP BY 2
	UNION ALL
	SELECT 'SETTING', format('%s for %s%s', split_part(setting, '=', 1), coalesce(rolname, 'every role'), CASE WHEN setdatabase <> 0 THEN ' in this database' END), setting
	FROM pg_db_role_setting LEFT JOIN roles r ON r.oid = setrole, unnest(setconfig) setting
	WHERE (setdatabase = 0 OR setdatabase IN (SELECT oid FROM here)) AND (setrole = 0 OR rolname IS NOT NULL)
	UNION ALL
	SELECT 'PRIVILEGE', format('%s on the %s of %s', privilege_type, rtrim(lower(kind) || ' ' || name), coalesce(rolname, 'PUBLIC')), bool_or(is_grantable)::text
	FROM grants LEFT JOIN roles r ON r.oid = grantee WHERE grantee = 0 OR rolname IS NOT NULL GROUP BY 2
	UNION ALL
	SELECT 'OWNER', 'of the database', pg_get_userbyid(datdba) FROM here`

// readSQLUsers says who may use the language sql, whose OID is 14, unless everybody may.
const readSQLUsers = `
	SELECT 'PRIVILEGE', 'USAGE on the language sql', ARRAY(
		SELECT DISTINCT rolname FROM aclexplode(lanacl) JOIN pg_authid r ON r.oid = grantee WHERE rolname <> ALL ($1) ORDER BY 1)::text
	FROM pg_language WHERE oid = 14 AND NOT has_language_privilege('public', oid, 'USAGE')`

// readMembers describes the objects of the replicated extensions, which pg_dump leaves to their scripts. A
// superuser may have changed one before enrolment, or the twins' packages may differ. The same goes for text search in
// pg_catalog, and for functions that were put there. Nor does pg_dump show the triggers of foreign keys.
const readMembers = `
	WITH members AS (
		SELECT classid, objid FROM pg_depend JOIN pg_extension e ON e.oid = refobjid JOIN pg_namespace n ON n.oid = extnamespace
		WHERE refclassid = e.tableoid AND deptype = 'e' AND NOT ` + schema.LocalExtension + ` AND NOT ` + schema.ImpliedMember + `)` + describeMembers + `
	UNION ALL
	SELECT 'CATALOG FUNCTION', oid::regprocedure::text, pg_get_functiondef(oid) FROM pg_proc p
	WHERE pronamespace = 'pg_catalog'::regnamespace AND oid >= 16384 AND prokind <> 'a'
	  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (p.tableoid, p.oid) AND deptype = 'e')
	UNION ALL
	SELECT 'CATALOG DICTIONARY', dictname, coalesce(dictinitoption, '') FROM pg_ts_dict WHERE dictnamespace = 'pg_catalog'::regnamespace
	UNION ALL
	SELECT 'SEARCH CONFIGURATION', c.oid::regconfig::text, string_agg(maptokentype::text || ' ' || mapdict::regdictionary::text, ',' ORDER BY maptokentype, mapseqno)
	FROM pg_ts_config c JOIN pg_ts_config_map ON mapcfg = c.oid
	WHERE cfgnamespace = 'pg_catalog'::regnamespace OR (c.tableoid, c.oid) IN (TABLE members) GROUP BY c.oid
	UNION ALL
	SELECT 'KEY TRIGGERS', tgrelid::regclass::text, string_agg(tgfoid::regproc::text || ' ' || tgenabled::text, ',' ORDER BY tgfoid, tgenabled)
	FROM pg_trigger JOIN pg_constraint k ON k.oid = tgconstraint JOIN pg_namespace n ON n.oid = connamespace
	WHERE contype = 'f' AND tgenabled <> 'O' AND nspname !~ '^pg_' AND nspname <> ALL ((SELECT excluded_schemas FROM tidemark.node)::name[])
	GROUP BY tgrelid`

// describeMembers gives the kind, name and definition of each object in a relation members (classid, objid).
// It leaves out the constraints that only later versions of PostgreSQL make for a NOT NULL.
const describeMembers = `
	SELECT 'EXTENSION FUNCTION', oid::regprocedure::text, pg_get_functiondef(oid)
	FROM members JOIN pg_proc p ON (p.tableoid, oid) = (classid, objid) WHERE prokind <> 'a'
	UNION ALL
	SELECT 'EXTENSION VIEW', oid::regclass::text, pg_get_viewdef(oid)
	FROM members JOIN pg_class c ON (c.tableoid, oid) = (classid, objid) WHERE relkind = 'v'
	UNION ALL
	SELECT 'EXTENSION MEMBER', o.type || ' ' || o.identity, '' FROM members, pg_identify_object(classid, objid, 0) o WHERE o.type NOT IN ('function', 'procedure', 'view')
	UNION ALL
	SELECT 'EXTENSION AGGREGATE', aggfnoid::regprocedure::text, (aggtransfn, aggfinalfn, aggcombinefn, aggtranstype::regtype, agginitval, aggsortop::regoperator)::text
	FROM members JOIN pg_aggregate ON ('pg_proc'::regclass, aggfnoid) = (classid, objid)
	UNION ALL
	SELECT 'EXTENSION OPERATOR', oid::regoperator::text, (oprcode::regprocedure, oprrest, oprjoin, oprcanmerge, oprcanhash)::text
	FROM members JOIN pg_operator o ON (o.tableoid, oid) = (classid, objid)
	UNION ALL
	SELECT 'EXTENSION OPERATOR FAMILY', (pg_identify_object(classid, objid, 0)).identity, ARRAY(
		SELECT amopstrategy::text || ' ' || amopopr::regoperator::text FROM pg_amop WHERE amopfamily = objid
		UNION ALL SELECT (amprocnum, amproclefttype::regtype, amprocrighttype::regtype, amproc)::text FROM pg_amproc WHERE amprocfamily = objid ORDER BY 1)::text
	FROM members WHERE classid = 'pg_opfamily'::regclass
	UNION ALL
	SELECT 'EXTENSION TYPE', t.oid::regtype::text, (typnotnull, pg_get_expr(typdefaultbin, 0), typreceive, typsend, typsubscript,
		ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder),
		ARRAY(SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
		ARRAY(SELECT conname || ' ' || pg_get_constraintdef(k.oid) FROM pg_constraint k WHERE contypid = t.oid AND contype <> 'n' ORDER BY 1))::text
	FROM members JOIN pg_type t ON (t.tableoid, t.oid) = (classid, objid)
	UNION ALL
	SELECT 'EXTENSION TABLE', c.oid::regclass::text, (
		ARRAY(SELECT (attname, attnotnull, attidentity, attgenerated, pg_get_expr(adbin, adrelid))::text
		      FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
		ARRAY(SELECT conname || ' ' || pg_get_constraintdef(k.oid) FROM pg_constraint k WHERE conrelid = c.oid AND conparentid = 0 AND contype <> 'n' ORDER BY 1),
		ARRAY(SELECT (ev_enabled, pg_get_ruledef(r.oid))::text FROM pg_rewrite r WHERE ev_class = c.oid ORDER BY 1),
		ARRAY(SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = c.oid ORDER BY inhseqno))::text
	FROM members JOIN pg_class c ON (c.tableoid, c.oid) = (classid, objid) WHERE relkind IN ('r', 'p', 'f')
	UNION ALL
	SELECT 'EXTENSION CAST', castsource::regtype::text || ' to ' || casttarget::regtype::text, (castfunc::regprocedure, castcontext, castmethod)::text
	FROM members JOIN pg_cast c ON (c.tableoid, oid) = (classid, objid)
	UNION ALL
	SELECT 'EXTENSION WRAPPER', fdwname, (fdwhandler::regproc, fdwvalidator::regproc, fdwoptions)::text
	FROM members JOIN pg_foreign_data_wrapper w ON (w.tableoid, oid) = (classid, objid)`

const (
	kindRole       = "ROLE"
	kindGroupInUse = "GROUP IN USE"
)

// takeInventory dumps a server's schema, and gives way to any statement that waits for the dump's locks. It leaves out the
// server's own roles, and the others that are named. twins is the fingerprint of the twin, if that has been taken.
func takeInventory(ctx context.Context, server config.Server, ownRoles []string, twins *wire.Fingerprint) (inventory, error) {
	stopWatch, err := database.EndSilentSessions(ctx, server, database.SilenceLimit)
	if err != nil {
		return inventory{}, err
	}
	defer stopWatch()
	conn, err := database.Connect(ctx, server, dumpPurpose)
	if err != nil {
		return inventory{}, err
	}
	defer database.Close(conn)
	ctx, stop := context.WithCancelCause(ctx)
	yielded := make(chan struct{})
	go func() {
		defer close(yielded)
		stop(yieldDump(ctx, server))
	}()
	found, err := readInventory(ctx, server, conn, ownRoles, twins)
	if cause := context.Cause(ctx); err != nil && cause != nil {
		err = cause
	}
	stop(nil)
	<-yielded
	return found, err
}

// yieldDump ends the dump as soon as another session waits for it. It returns only with an error.
func yieldDump(ctx context.Context, server config.Server) error {
	conn, err := database.Connect(ctx, server, "verify")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	return supervise.Every(ctx, dumpYieldEvery, func(ctx context.Context) error {
		tag, err := conn.Exec(ctx, `
			SELECT pg_terminate_backend(dump.pid) FROM pg_stat_activity waiter, pg_stat_activity dump
			WHERE dump.application_name = $1 AND CASE WHEN waiter.wait_event = 'relation' THEN dump.pid = ANY (pg_blocking_pids(waiter.pid)) END
			  AND waiter.application_name <> $1`, "tidemark "+dumpPurpose)
		if err == nil && tag.RowsAffected() > 0 {
			return problem.New(Interrupted, "could not dump the schema of server %q: a schema change was waiting for it", server.Name).WithHint(afterMigration)
		}
		return err
	})
}

func readInventory(ctx context.Context, server config.Server, conn *pgx.Conn, ownRoles []string, twins *wire.Fingerprint) (inventory, error) {
	found := inventory{digests: map[object]fleet.Digest{}}
	if err := conn.QueryRow(ctx, `SELECT coalesce(resolved, 0) FROM tidemark.state()`).Scan(&found.from); err != nil {
		return found, err
	}
	texts := map[object][]string{}
	err := pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}, func(tx pgx.Tx) error {
		var export string
		var quotedRoles []string
		var detaching bool
		if err := tx.QueryRow(ctx, `
			SELECT pg_export_snapshot(), array_agg(name), array_agg(quote_ident(name)), EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending)
			FROM (SELECT pg_get_userbyid(tidemark.own_roles())::text UNION SELECT unnest($1::text[])) own (name)`, ownRoles).
			Scan(&export, &found.ownRoles, &quotedRoles, &detaching); err != nil {
			return err
		}
		if detaching { // The standby has detached it already, and pg_dump shows it as attached.
			return errors.New("a partition is being detached; if that was interrupted, run ALTER TABLE ... DETACH PARTITION ... FINALIZE")
		}
		var o object
		var text string
		rows, _ := tx.Query(ctx, readRoles+` UNION ALL `+readSQLUsers+` UNION ALL (`+readMembers+`)`, found.ownRoles)
		if _, err := pgx.ForEachRow(rows, []any{&o.kind, &o.name, &text}, func() error {
			texts[o] = []string{text}
			return nil
		}); err != nil {
			return err
		}
		versions, err := keyCollations(ctx, tx)
		if err != nil {
			return err
		}
		for name, version := range versions {
			texts[object{kind: kindKeyCollation, name: name}] = []string{version}
		}
		if found.fingerprint, err = schema.Fingerprint(ctx, tx, found.ownRoles, twins); err != nil {
			return err
		}
		steps, err := schema.PlainDump(ctx, server, tx, export, dumpPurpose)
		for _, step := range steps {
			o := objectOf(step)
			if comparable := comparableTexts(step, quotedRoles); len(comparable) > 0 {
				texts[o] = append(texts[o], comparable...) // overloaded operators share a name
			}
		}
		return err
	})
	if err != nil {
		return found, err
	}
	for o, list := range texts {
		found.digests[o] = digestOf(list)
	}
	return found, conn.QueryRow(ctx, `SELECT tidemark.clock()`).Scan(&found.through)
}

// digestOf hashes the texts that describe an object, in whatever order they come.
func digestOf(texts []string) fleet.Digest {
	slices.Sort(texts)
	return blake3.Sum256([]byte(strings.Join(texts, "\x00")))
}

// noDefault finds the DEFAULT NULL that pg_dump makes up for a column that has no default while its parent's has one. Whether
// it does so for the columns of a grandchild too depends on the order of the tables' OIDs, which a copy does not keep. A default
// that is stored is never printed as a bare NULL.
var noDefault = regexp.MustCompile(`(?m)^(    \S.*) DEFAULT NULL((?: NOT NULL)?(?: COLLATE .*)?,?)$`)

// comparableTexts gives the parts of a step that must be the same on both twins, in any order.
func comparableTexts(step *wire.CopyStep, quotedOwnRoles []string) []string {
	switch {
	case step.Kind == "DEFAULT" && strings.HasSuffix(strings.TrimSpace(step.Sql), " SET DEFAULT NULL;"):
		return nil
	case step.Kind == schema.KindTraits:
		return []string{step.Sql}
	case step.Kind == "TABLE" || step.Kind == "FOREIGN TABLE":
		return []string{schema.Canonical(noDefault.ReplaceAllString(step.Sql, "$1$2"))}
	case step.Kind != "ACL" && step.Kind != "DEFAULT ACL":
		return []string{schema.Canonical(step.Sql)}
	}
	// Privileges are listed in the order in which they were granted, which a copy does not keep.
	return slices.DeleteFunc(strings.Split(step.Sql, "\n"), func(line string) bool {
		line = strings.Replace(line, " WITH GRANT OPTION;", ";", 1)
		return strings.Contains(line, "SESSION AUTHORIZATION") || slices.ContainsFunc(quotedOwnRoles, func(role string) bool {
			return strings.HasSuffix(line, " TO "+role+";") || strings.HasSuffix(line, " FROM "+role+";")
		})
	})
}
