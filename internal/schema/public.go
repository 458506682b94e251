package schema

// resetPublic gives the statements, each with its rank among roleStatements, that put PUBLIC's privileges on PostgreSQL's and Tidemark's own
// objects back as they were installed. Those objects outlive a copy, and the dump has only what differs from that state. pg_shdepend, through
// which other roles' privileges are found, has no rows for PUBLIC.
//
// A REVOKE on a table takes its columns' privileges too, so those that were installed are always granted again.
const resetPublic = `
	WITH schemas AS (SELECT oid FROM pg_namespace WHERE nspname IN ('pg_catalog', 'tidemark')),
	objects (class, id, part, word, acl, plain) AS (
		SELECT tableoid, oid, 0, 'TABLE', relacl, acldefault('r', relowner) FROM pg_class WHERE relnamespace IN (TABLE schemas)
		UNION ALL SELECT c.tableoid, oid, attnum, 'TABLE', coalesce(attacl, acldefault('r', relowner)), NULL
		          FROM pg_class c JOIN pg_attribute ON attrelid = oid AND attnum > 0 AND NOT attisdropped WHERE relnamespace IN (TABLE schemas)
		UNION ALL SELECT tableoid, oid, 0, 'ROUTINE', proacl, acldefault('f', proowner) FROM pg_proc WHERE pronamespace IN (TABLE schemas)
		UNION ALL SELECT tableoid, oid, 0, 'TYPE', typacl, acldefault('T', typowner) FROM pg_type WHERE typnamespace IN (TABLE schemas)
		UNION ALL SELECT tableoid, oid, 0, 'SCHEMA', nspacl, acldefault('n', nspowner) FROM pg_namespace WHERE nspname = 'pg_catalog'
		UNION ALL SELECT tableoid, oid, 0, 'LANGUAGE', lanacl, acldefault('l', lanowner) FROM pg_language WHERE lanispl AND oid < 16384
	)
	SELECT rank, format(command, privilege, (SELECT format('(%I)', attname) FROM pg_attribute WHERE attrelid = id AND attnum = part), word,
	                    (pg_identify_object(class, id, 0)).identity)
	FROM objects LEFT JOIN pg_init_privs ON (classoid, objoid, objsubid) = (class, id, part), LATERAL (
		WITH present AS (SELECT privilege_type FROM aclexplode(acl) WHERE grantee = 0),
		installed AS (SELECT privilege_type FROM aclexplode(coalesce(initprivs, plain)) WHERE grantee = 0)
		SELECT 4, 'REVOKE %s %s ON %s %s FROM PUBLIC', * FROM (TABLE present EXCEPT TABLE installed) surplus
		UNION ALL
		SELECT 5, 'GRANT %s %s ON %s %s TO PUBLIC', * FROM (TABLE installed EXCEPT SELECT * FROM present WHERE part = 0) lacking
	) differences (rank, command, privilege) WHERE acl IS NOT NULL`
