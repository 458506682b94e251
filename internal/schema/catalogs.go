package schema

// This file says, for every column of every one of PostgreSQL's catalogs, how it counts in a fingerprint or why it does not.
// A test fails if a server has a catalog or a column that is not named here.

// Any change that gives an existing object another digest needs a new number of the rules. Archives keep fingerprints for years, so a
// server can take one by each of these, and is compared by those of the original.
const (
	firstRules = 1
	// constantRules add the constants and the order of an expression, and the switched triggers of deferrable constraints. They came with format 5.
	constantRules = 2
)

// catalog describes one catalog. Lists of columns are separated by spaces, and SQL calls the row c.
type catalog struct {
	name string

	// If each row is an object of its own, kind is SQL for pg_dump's word for it, and label for its name. namespace is the column with its
	// schema, and arguments are the columns that tell it from its namesakes.
	kind, label, namespace, arguments string
	// Else each row is part of the object that the first of these columns to be set refers to.
	partOf string
	// table is the column with the relation whose columns a stored expression refers to.
	table string

	// where, if set, is a condition on the rows that count. versionedRows is one on those that only some major versions have.
	where, versionedRows string

	// since is the first rules that read these rows.
	since int32

	// portable columns are compared between any two servers, and versioned ones only within a major version. A server may lack the latter.
	portable, versioned string
	// values has the SQL that is read in place of some of those columns.
	values map[string]string
	// ignored gives the other columns, by the reason for leaving them out.
	ignored map[string]string
}

// Reasons for leaving a catalog or a column out.
const (
	isLocal     = "each server has its own"
	isDerived   = "it follows from what is compared"
	isHint      = "it changes no answer; verify compares it by the dump's text if a dump has it"
	isSecret    = "it may be a secret, which a restore may lack and an auditor must not be able to guess; verify compares it by its text"
	isOfRoles   = "a dump does not build roles or the database; verify compares them by a query of its own"
	isOfPackage = "the package that is installed decides it, and a restore may have a later one; verify compares it by its text"
	isRefused   = "it is not replicated"
)

var ignoredCatalogs = map[string]string{
	isLocal: `pg_publication pg_publication_namespace pg_publication_rel pg_subscription pg_subscription_rel pg_replication_origin
		pg_tablespace pg_statistic pg_statistic_ext_data`,
	isOfRoles:   `pg_auth_members pg_database pg_db_role_setting pg_parameter_acl pg_shdescription pg_shseclabel`,
	isDerived:   `pg_shdepend`,
	isHint:      `pg_description`,
	isOfPackage: `pg_init_privs pg_seclabel`,
	isRefused:   `pg_largeobject pg_largeobject_metadata`,
}

// privileges is SQL for the ways in which a list of privileges departs from the default, since a dump does not tell an explicit default
// from none. It leaves out grantors, and the grantees in the relation own.
func privileges(acl, byDefault string) string {
	return `CASE WHEN ` + acl + ` IS NOT NULL THEN (
		SELECT string_agg(concat(rolname, '=', privilege_type, has), ',' ORDER BY rolname, privilege_type COLLATE "C")
		FROM (SELECT grantee, privilege_type, coalesce(max(CASE WHEN is_grantable THEN 2 ELSE 1 END) FILTER (WHERE present), 0) AS has, bool_or(NOT present) AS had
		      FROM (VALUES (true, ` + acl + `), (false, ` + byDefault + `)) l (present, list), aclexplode(CASE WHEN cardinality(list) > 0 THEN list END)
		      GROUP BY 1, 2) p LEFT JOIN pg_authid r ON r.oid = grantee
		WHERE has <> CASE WHEN had THEN 1 ELSE 0 END AND (rolname = ANY ((TABLE own)::name[])) IS NOT TRUE) END`
}

// isSet is SQL that keeps of a reference only whether there is one.
func isSet(column string) string { return `CASE WHEN ` + column + ` <> 0 THEN 0 END` }

var defaultPrivileges = privileges("defaclacl",
	`CASE WHEN defaclnamespace = 0 THEN acldefault(CASE defaclobjtype WHEN 'S' THEN 's' ELSE defaclobjtype END, defaclrole) END`)

var catalogs = []catalog{
	{name: "pg_authid", kind: `'ROLE'`, label: "rolname", where: "false", ignored: map[string]string{
		isOfRoles: "rolname rolsuper rolinherit rolcreaterole rolcreatedb rolcanlogin rolreplication rolbypassrls rolconnlimit rolpassword rolvaliduntil"}},
	{name: "pg_namespace", kind: `'SCHEMA'`, label: "nspname", namespace: "oid", portable: "nspname nspowner", versioned: "nspacl",
		values: map[string]string{"nspacl": privileges("nspacl", "acldefault('n', nspowner)")}},
	{name: "pg_extension", kind: `'EXTENSION'`, label: "extname", portable: "extname extnamespace extowner",
		where:   `extname <> 'plpgsql' AND NOT (SELECT ` + LocalExtension + ` FROM pg_namespace n WHERE n.oid = extnamespace)`,
		ignored: map[string]string{isOfPackage: "extrelocatable extversion extconfig extcondition"}},

	// Relations. An index that is not valid is not replicated, unless it is a partitioned one that lacks a partition's.
	{name: "pg_class", label: "relname", namespace: "relnamespace",
		kind: `CASE relkind WHEN 'v' THEN 'VIEW' WHEN 'm' THEN 'MATERIALIZED VIEW' WHEN 'f' THEN 'FOREIGN TABLE' WHEN 'S' THEN 'SEQUENCE'
		       WHEN 'c' THEN 'TYPE' WHEN 'i' THEN 'INDEX' WHEN 'I' THEN 'INDEX' ELSE 'TABLE' END`,
		where: `(relkind <> 'i' OR EXISTS (SELECT FROM pg_index WHERE indexrelid = c.oid AND indisvalid AND indisready))`,
		portable: `relname relnamespace reloftype relowner relam relpersistence relkind relrowsecurity relforcerowsecurity relreplident
			relispartition reloptions relpartbound`,
		versioned: "relacl",
		values: map[string]string{
			"relam":      `CASE WHEN relkind IN ('i', 'I') THEN relam END`, // a table's may be the server's own choice
			"reloptions": `ARRAY(SELECT o FROM unnest(reloptions) o ORDER BY o COLLATE "C")`,
			// This stays 'i' when its index is dropped, which no statement can repeat. pg_index has that choice.
			"relreplident": `CASE WHEN relreplident IN ('f', 'n') THEN relreplident END`,
			"relacl":       privileges("relacl", `acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)`)},
		ignored: map[string]string{
			isLocal:   "relfilenode reltablespace relpages reltuples relallvisible relallfrozen reltoastrelid relispopulated relrewrite relfrozenxid relminmxid",
			isDerived: "reltype relhasindex relisshared relnatts relchecks relhasrules relhastriggers relhassubclass"}},
	{name: "pg_attribute", partOf: "attrelid",
		where:     `attnum > 0 AND NOT attisdropped AND attrelid IN (SELECT oid FROM pg_class WHERE relkind NOT IN ('i', 'I', 'S', 't'))`,
		portable:  "attname attnum atttypid atttypmod attidentity attgenerated attcollation",
		versioned: "attnotnull attislocal attinhcount attacl",
		values: map[string]string{
			"attnum": "row_number() OVER (PARTITION BY attrelid ORDER BY attnum)",
			// From 17 on a partition has its parent's.
			"attidentity": `CASE WHEN attidentity <> '' AND attislocal THEN attidentity END`,
			"attacl":      privileges("attacl", "NULL")},
		ignored: map[string]string{
			isDerived: "attlen attbyval attalign atthasdef attisdropped", isLocal: "attcacheoff atthasmissing attmissingval",
			isHint: "attndims attstorage attcompression attstattarget attoptions", isSecret: "attfdwoptions"}},
	// A dump gives DEFAULT NULL to a child's column that lacks its parent's default. That is the same as none, unless its type has one.
	{name: "pg_attrdef", partOf: "adrelid", table: "adrelid", portable: "adnum adbin",
		where: `(adbin::text !~ '^(\{FUNCEXPR [^{]* :funcformat [12] [^{]*|\{(RELABELTYPE|COERCETODOMAIN|ARRAYCOERCEEXPR) :arg )*\{CONST [^{]* :constisnull true'
			OR EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE (attrelid, attnum) = (adrelid, adnum) AND typdefault IS NOT NULL))`},
	{name: "pg_constraint", partOf: "conrelid contypid", table: "conrelid",
		// NOT NULL is a constraint from 17 and 18 on, and the keys that partitions get have other names there.
		versionedRows: `contype = 'n' OR conparentid <> 0`,
		portable: `conname contype condeferrable condeferred conindid confrelid confupdtype confdeltype confmatchtype conkey confkey
			conpfeqop conppeqop conffeqop confdelsetcols conexclop conbin`,
		versioned: "convalidated conparentid conislocal coninhcount connoinherit conenforced conperiod",
		values:    map[string]string{"conparentid": isSet("conparentid"), "conkey": `CASE WHEN contype <> 'c' THEN conkey END`},
		ignored:   map[string]string{isDerived: "connamespace"}},
	{name: "pg_index", partOf: "indexrelid", table: "indrelid",
		portable: `indrelid indnatts indnkeyatts indisunique indnullsnotdistinct indisprimary indisexclusion indimmediate indisreplident
			indkey indcollation indclass indoption indexprs indpred`,
		// A partitioned index becomes valid when a partition's is attached, but not when the partition that lacked one goes.
		ignored: map[string]string{isLocal: "indisvalid indcheckxmin indisready indislive", isHint: "indisclustered"}},
	{name: "pg_inherits", partOf: "inhrelid", portable: "inhparent inhseqno",
		values:  map[string]string{"inhseqno": "row_number() OVER (PARTITION BY inhrelid ORDER BY inhseqno)"},
		ignored: map[string]string{isRefused: "inhdetachpending"}},
	{name: "pg_partitioned_table", partOf: "partrelid", table: "partrelid", portable: "partstrat partnatts partdefid partattrs partclass partcollation partexprs"},
	{name: "pg_foreign_table", partOf: "ftrelid", portable: "ftserver", ignored: map[string]string{isSecret: "ftoptions"}},
	{name: "pg_sequence", partOf: "seqrelid", portable: "seqtypid seqstart seqincrement seqmax seqmin seqcache seqcycle"},
	// Only the column that owns a sequence. The other rows follow from the objects, and differ between minor releases.
	{name: "pg_depend", partOf: "objid", portable: "refobjid refobjsubid deptype",
		where:   `classid = 'pg_class'::regclass AND refclassid = classid AND deptype IN ('a', 'i') AND objid IN (SELECT seqrelid FROM pg_sequence)`,
		ignored: map[string]string{isDerived: "classid objsubid refclassid"}},
	{name: "pg_rewrite", partOf: "ev_class", table: "ev_class", portable: "rulename ev_type ev_enabled is_instead ev_qual ev_action"},
	// The triggers of a foreign key are named by their OIDs.
	{name: "pg_trigger", partOf: "tgrelid", table: "tgrelid", where: "NOT tgisinternal",
		portable: `tgparentid tgname tgfoid tgtype tgenabled tgconstrrelid tgconstraint tgdeferrable tginitdeferred tgnargs tgattr tgargs tgqual
			tgoldtable tgnewtable`,
		values: map[string]string{
			"tgparentid": isSet("tgparentid"), "tgconstraint": isSet("tgconstraint"), "tgargs": `encode(tgargs, 'hex')`},
		ignored: map[string]string{isDerived: "tgisinternal tgconstrindid"}},
	{name: "pg_trigger", partOf: "tgrelid", where: "tgisinternal AND tgconstrrelid = 0 AND tgenabled <> 'O'", since: constantRules, versionedRows: "true", portable: "tgfoid tgenabled tgconstrindid"},
	{name: "pg_policy", partOf: "polrelid", table: "polrelid", portable: "polname polcmd polpermissive polroles polqual polwithcheck",
		values: map[string]string{"polroles": `ARRAY(SELECT oid FROM pg_authid WHERE oid = ANY (polroles) ORDER BY rolname)`}},
	{name: "pg_statistic_ext", kind: `'STATISTICS'`, label: "stxname", namespace: "stxnamespace", table: "stxrelid",
		where:    `EXISTS (SELECT FROM pg_class r JOIN pg_namespace n ON n.oid = relnamespace WHERE r.oid = stxrelid AND ` + replicatedSchema + `)`,
		portable: "stxrelid stxname stxnamespace stxowner stxkeys stxkind stxexprs", ignored: map[string]string{isHint: "stxstattarget"}},

	// Types. An array goes by its element's name, since its own depends on what was taken when it was made.
	{name: "pg_type", kind: `CASE typtype WHEN 'd' THEN 'DOMAIN' ELSE 'TYPE' END`, namespace: "typnamespace",
		label: `coalesce((SELECT concat(e.typname, '[]') FROM pg_type e WHERE e.oid = c.typelem AND e.typarray = c.oid), concat(typname))`,
		where: `NOT EXISTS (SELECT FROM pg_type e WHERE e.oid = c.typelem AND e.typarray = c.oid)
			AND (typrelid = 0 OR EXISTS (SELECT FROM pg_class r WHERE r.oid = typrelid AND relkind = 'c'))`,
		portable: `typname typnamespace typowner typlen typbyval typtype typcategory typispreferred typisdefined typdelim typsubscript typelem
			typinput typoutput typreceive typsend typmodin typmodout typalign typnotnull typbasetype typtypmod typcollation typdefaultbin typdefault`,
		versioned: "typacl",
		values: map[string]string{
			"typdefault": "CASE WHEN typdefaultbin IS NULL THEN typdefault END",
			"typacl":     `CASE WHEN typtype <> 'm' THEN ` + privileges("typacl", "acldefault('T', typowner)") + ` END`,
			"typowner":   `CASE WHEN typtype <> 'm' THEN typowner END`}, // before 17 a multirange stays behind when its range changes hands
		ignored: map[string]string{isDerived: "typrelid typarray", isHint: "typndims typstorage typanalyze"}},
	{name: "pg_enum", partOf: "enumtypid", portable: "enumlabel enumsortorder",
		values: map[string]string{"enumsortorder": "row_number() OVER (PARTITION BY enumtypid ORDER BY enumsortorder)"}},
	{name: "pg_range", partOf: "rngtypid", portable: "rngsubtype rngmultitypid rngcollation rngsubopc rngcanonical rngsubdiff"},
	{name: "pg_cast", kind: `'CAST'`, arguments: "castsource casttarget", portable: "castsource casttarget castfunc castcontext castmethod"},
	{name: "pg_transform", kind: `'TRANSFORM'`, arguments: "trftype trflang", portable: "trftype trflang trffromsql trftosql"},
	{name: "pg_collation", kind: `'COLLATION'`, label: "collname", namespace: "collnamespace",
		portable:  "collname collnamespace collowner collprovider collisdeterministic",
		versioned: "collcollate collctype colliculocale colllocale collicurules",
		ignored:   map[string]string{isLocal: "collencoding collversion"}},
	{name: "pg_conversion", kind: `'CONVERSION'`, label: "conname", namespace: "connamespace",
		portable: "conname connamespace conowner conforencoding contoencoding conproc condefault"},

	// Functions and operators. The constructors of a range type come with it, and belong to whoever ran initdb.
	{name: "pg_proc", label: "proname", namespace: "pronamespace", arguments: "proargtypes",
		kind:  `CASE prokind WHEN 'a' THEN 'AGGREGATE' WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END`,
		where: `NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'i'))`,
		portable: `proname pronamespace proowner prolang provariadic prosupport prokind prosecdef proleakproof proisstrict proretset provolatile
			proparallel pronargs pronargdefaults prorettype proargtypes proallargtypes proargmodes proargnames proargdefaults protrftypes
			prosrc probin prosqlbody`,
		versioned: "proacl proconfig",
		values: map[string]string{
			"proacl": privileges("proacl", "acldefault('f', proowner)"),
			// A custom setting may be a secret. A dump may quote, space and capitalize the members of a list otherwise.
			"proconfig": `ARRAY(SELECT lower(translate(s, '" ', '') COLLATE "C") FROM unnest(proconfig) s WHERE strpos(split_part(s, '=', 1), '.') = 0)`},
		ignored: map[string]string{isHint: "procost prorows"}},
	{name: "pg_aggregate", partOf: "aggfnoid",
		portable: `aggkind aggnumdirectargs aggtransfn aggfinalfn aggcombinefn aggserialfn aggdeserialfn aggmtransfn aggminvtransfn aggmfinalfn
			aggfinalextra aggmfinalextra aggfinalmodify aggmfinalmodify aggsortop aggtranstype aggmtranstype agginitval aggminitval`,
		values: map[string]string{ // these mean nothing without their function, and a dump then leaves them out
			"aggfinalextra": "aggfinalextra AND aggfinalfn::oid <> 0", "aggfinalmodify": "CASE WHEN aggfinalfn::oid <> 0 THEN aggfinalmodify END",
			"aggmfinalextra": "aggmfinalextra AND aggmfinalfn::oid <> 0", "aggmfinalmodify": "CASE WHEN aggmfinalfn::oid <> 0 THEN aggmfinalmodify END"},
		ignored: map[string]string{isHint: "aggtransspace aggmtransspace"}},
	{name: "pg_language", kind: `'PROCEDURAL LANGUAGE'`, label: "lanname",
		portable: "lanname lanowner lanispl lanpltrusted lanplcallfoid laninline lanvalidator", versioned: "lanacl",
		values: map[string]string{"lanacl": privileges("lanacl", "acldefault('l', lanowner)")}},
	// An operator without a function only holds a place for one that another has named.
	{name: "pg_operator", kind: `'OPERATOR'`, label: "oprname", namespace: "oprnamespace", arguments: "oprleft oprright", where: "oprcode::oid <> 0",
		portable: "oprname oprnamespace oprowner oprkind oprcanmerge oprcanhash oprleft oprright oprresult oprcode",
		ignored:  map[string]string{isHint: "oprcom oprnegate oprrest oprjoin"}},
	{name: "pg_am", kind: `'ACCESS METHOD'`, label: "amname", portable: "amname amhandler amtype"},
	{name: "pg_opclass", kind: `'OPERATOR CLASS'`, label: "opcname", namespace: "opcnamespace", arguments: "opcmethod",
		portable: "opcmethod opcname opcnamespace opcowner opcfamily opcintype opcdefault opckeytype"},
	{name: "pg_opfamily", kind: `'OPERATOR FAMILY'`, label: "opfname", namespace: "opfnamespace", arguments: "opfmethod",
		portable: "opfmethod opfname opfnamespace opfowner"},
	{name: "pg_amop", partOf: "amopfamily", portable: "amoplefttype amoprighttype amopstrategy amoppurpose amopopr amopmethod amopsortfamily"},
	{name: "pg_amproc", partOf: "amprocfamily", portable: "amproclefttype amprocrighttype amprocnum amproc"},

	// Text search.
	{name: "pg_ts_config", kind: `'TEXT SEARCH CONFIGURATION'`, label: "cfgname", namespace: "cfgnamespace", portable: "cfgname cfgnamespace cfgowner cfgparser"},
	{name: "pg_ts_config_map", partOf: "mapcfg", portable: "maptokentype mapseqno mapdict"},
	{name: "pg_ts_dict", kind: `'TEXT SEARCH DICTIONARY'`, label: "dictname", namespace: "dictnamespace",
		portable: "dictname dictnamespace dictowner dicttemplate", versioned: "dictinitoption"},
	{name: "pg_ts_parser", kind: `'TEXT SEARCH PARSER'`, label: "prsname", namespace: "prsnamespace",
		portable: "prsname prsnamespace prsstart prstoken prsend prsheadline prslextype"},
	{name: "pg_ts_template", kind: `'TEXT SEARCH TEMPLATE'`, label: "tmplname", namespace: "tmplnamespace", portable: "tmplname tmplnamespace tmplinit tmpllexize"},

	// The rest.
	{name: "pg_foreign_data_wrapper", kind: `'FOREIGN DATA WRAPPER'`, label: "fdwname", portable: "fdwname fdwowner fdwhandler fdwvalidator", versioned: "fdwacl",
		values: map[string]string{"fdwacl": privileges("fdwacl", "acldefault('F', fdwowner)")}, ignored: map[string]string{isSecret: "fdwoptions"}},
	{name: "pg_foreign_server", kind: `'SERVER'`, label: "srvname", portable: "srvname srvowner srvfdw srvtype srvversion", versioned: "srvacl",
		values: map[string]string{"srvacl": privileges("srvacl", "acldefault('S', srvowner)")}, ignored: map[string]string{isSecret: "srvoptions"}},
	{name: "pg_user_mapping", kind: `'USER MAPPING'`, arguments: "umuser umserver", portable: "umuser umserver", ignored: map[string]string{isSecret: "umoptions"}},
	{name: "pg_event_trigger", kind: `'EVENT TRIGGER'`, label: "evtname", portable: "evtname evtevent evtowner evtfoid evtenabled evttags"},
	{name: "pg_default_acl", kind: `'DEFAULT ACL'`, label: "defaclobjtype", arguments: "defaclrole defaclnamespace",
		where: defaultPrivileges + ` IS NOT NULL
			AND (defaclnamespace = 0 OR EXISTS (SELECT FROM pg_namespace n WHERE n.oid = defaclnamespace AND ` + replicatedSchema + `))`,
		portable: "defaclrole defaclnamespace defaclobjtype", versioned: "defaclacl", values: map[string]string{"defaclacl": defaultPrivileges}},
}

// undeclaredReferences are those that pg_get_catalog_foreign_keys() lacks.
var undeclaredReferences = map[string]reference{
	"pg_constraint.confdelsetcols": {catalog: "pg_attribute", relation: "conrelid"},
	"pg_depend.objid":              {catalog: "pg_class"},
	"pg_depend.refobjid":           {catalog: "pg_class"},
	"pg_depend.refobjsubid":        {catalog: "pg_attribute", relation: "refobjid"},
}
