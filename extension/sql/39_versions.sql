
-- Twins of different major versions of PostgreSQL: see src/capture/versions.c. The C code knows that "twin" comes first.
CREATE TABLE tidemark.versions (
    twin int,         -- the twin's, from when the two are found to differ until they are found to agree
    own  int NOT NULL -- this server's, when its agent last looked
);
INSERT INTO tidemark.versions (own) VALUES (current_setting('server_version_num')::int / 10000);

-- What a server has without any statement having made it, under names that are the same in every version.
CREATE FUNCTION tidemark.vocabulary() RETURNS TABLE (class oid, object oid, name text, term text) LANGUAGE sql STABLE AS $$
    SELECT tableoid, oid, proname::text, format('function %s(%s)', proname,
           (SELECT string_agg(typname, ', ' ORDER BY n) FROM unnest(proargtypes::oid[]) WITH ORDINALITY a (oid, n) JOIN pg_type USING (oid)))
    FROM pg_proc WHERE oid < 16384
    UNION ALL SELECT tableoid, oid, typname, 'type ' || typname FROM pg_type WHERE oid < 16384
    UNION ALL SELECT tableoid, oid, oprname, format('operator %s(%s, %s)', oprname, oprleft::regtype, oprright::regtype) FROM pg_operator WHERE oid < 16384
    UNION ALL SELECT tableoid, oid, opcname, 'operator class ' || opcname FROM pg_opclass WHERE oid < 16384
    UNION ALL SELECT tableoid, oid, collname, 'collation ' || collname FROM pg_collation WHERE oid < 16384
    UNION ALL SELECT tableoid, oid, cfgname, 'text search configuration ' || cfgname FROM pg_ts_config WHERE oid < 16384
    UNION ALL SELECT tableoid, oid, dictname, 'text search dictionary ' || dictname FROM pg_ts_dict WHERE oid < 16384
    UNION ALL SELECT tableoid, oid, relname, 'relation ' || relname FROM pg_class WHERE oid < 16384 AND relkind IN ('r', 'v')
    UNION ALL SELECT a.tableoid, c.oid, attname, format('column %s.%s', relname, attname)
              FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid WHERE c.oid < 16384 AND relkind IN ('r', 'v') AND attnum > 0
    UNION ALL SELECT tableoid, oid, rolname, 'role ' || rolname FROM pg_authid WHERE rolname ^@ 'pg_'
    UNION ALL SELECT 0, 0, lower(name), 'setting ' || lower(name) FROM pg_settings WHERE strpos(name, '.') = 0
    UNION ALL SELECT 'pg_extension'::regclass, CASE WHEN installed THEN e.oid END, name, format('version %s of the extension %s', version, name)
              FROM pg_available_extension_versions LEFT JOIN pg_extension e ON extname = name
$$;

-- The twin's terms, while its version differs.
CREATE TABLE tidemark.twin_vocabulary (term text COLLATE "C" PRIMARY KEY);

CREATE FUNCTION tidemark.share_twin_version(major int) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_share_twin_version';

CREATE FUNCTION tidemark.note_twin(major int, terms text[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    major := nullif(major, current_setting('server_version_num')::int / 10000);
    IF major IS NULL AND (SELECT twin IS NULL FROM tidemark.versions) THEN
        RETURN;
    END IF;
    UPDATE tidemark.versions SET twin = major;
    DELETE FROM tidemark.twin_vocabulary;
    INSERT INTO tidemark.twin_vocabulary SELECT DISTINCT unnest(terms) WHERE major IS NOT NULL;
    PERFORM tidemark.share_twin_version(coalesce(major, 0));
END $$;

-- All the syntax of schema changes that one supported version has and another lacks: the differences between their grammars.
-- A pattern is for the statement's tokens, with one space around each, or for its raw parse tree. A new version adds its rows.
CREATE FUNCTION tidemark.syntax() RETURNS TABLE (versions int4range, in_tree boolean, pattern text, what text) LANGUAGE sql IMMUTABLE AS $$
    VALUES
    ('[16,)'::int4range, false, ' (0[xob]|[0-9.]+_)', 'such a way to write a number'),
    ('[16,)', true,  ' [(]*[{]JSON(OBJECT|ARRAY|ISPREDICATE)', 'the constructors and predicates of SQL/JSON'),
    ('[16,)', true,  ':alias <>[}]', 'a subquery in FROM without an alias'),
    ('[16,)', true,  ':storage_name [^<]', 'STORAGE in a column''s definition'),
    ('[16,)', false, ' set storage default ', 'SET STORAGE DEFAULT'),
    ('[16,)', false, '^ create statistics ([(]|on) ', 'statistics without a name'),
    ('[16,)', false, '^ grant .* to .* with (?!(admin|grant) option (granted|$))|^ revoke (inherit|set) option ', 'such options of a membership'),
    ('[16,)', false, ' xmlserialize .* indent [)]', 'INDENT'),
    ('[16,)', false, '^ create collation .* rules = ', 'a collation''s rules'),
    ('[17,)', true,  ' [(]*[{]JSON(PARSE|SCALAR|SERIALIZE|FUNC|TABLE)', 'the functions of SQL/JSON'),
    ('[17,)', false, ' set expression as ', 'SET EXPRESSION'),
    ('[17,)', false, ' set (statistics|access method) default ', 'DEFAULT in that place'),
    ('[17,)', false, '^ alter domain .* add (constraint [^ ]+ )?not null ', 'ALTER DOMAIN ... ADD NOT NULL'),
    ('[17,)', false, '^ alter operator .* set [(].* (commutator|negator|hashes|merges) ', 'such a change to an operator'),
    ('[17,)', false, ' not matched by | merge into [^;]* returning | as [(] merge into ', 'such a MERGE'),
    ('[17,)', false, ' at local ', 'AT LOCAL'),
    ('[17,)', true,  ':priv_name maintain ', 'the privilege MAINTAIN'),
    ('[17,)', true,  ':eventname login ', 'event triggers on login'),
    ('[18,)', true,  ':generated_kind v ', 'generated columns without STORED'),
    ('[18,)', false, ' ([)]|not|valid|deferrable|deferred|immediate|inherit|cascade|restrict|action|null|default|full|simple'
                     '|(references|alter constraint) [^ ]+( [.] [^ ]+)*) enforced ', 'ENFORCED and NOT ENFORCED'),
    ('[18,)', false, '^ (?!alter domain).* ([(,]|add) (constraint [^ ]+ )?not null [^,)]', 'NOT NULL as a constraint of a table'),
    ('[18,)', false, ' not null no inherit | alter constraint [^ ]+ (no )?inherit ', 'a choice of whether NOT NULL is inherited'),
    ('[18,)', true,  ':(without_overlaps|fk_with_period) true ', 'WITHOUT OVERLAPS and PERIOD'),
    ('[18,)', false, ' on large objects ', 'default privileges on large objects'),
    ('[18,)', false, ' returning with [(]', 'RETURNING WITH'),
    ('(,16)', false, '[^.] system_user |[^.] json_(array|arrayagg|objectagg) [(]', 'that keyword as a name without quotes'),
    ('(,17)', false, '[^.] (json_(exists|query|scalar|serialize|value)|merge_action) [(]', 'that keyword as a name without quotes'),
    ('(,18)', false, '^ (create|alter) operator (class|family) .* recheck ', 'RECHECK')
$$;

-- The C code calls the next three, which give what the twin lacks, or NULL.

CREATE FUNCTION tidemark.lacked_syntax(tokens text, tree text) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT what FROM tidemark.syntax(), tidemark.versions v WHERE NOT versions @> v.twin AND CASE WHEN in_tree THEN tree ELSE tokens END ~ pattern
    UNION ALL
    -- No dependency is recorded on these. The storage parameters that differ have the names of settings.
    SELECT 'the ' || term FROM tidemark.vocabulary() v
    WHERE class IN (0, 'pg_authid'::regclass::oid) AND NOT EXISTS (SELECT FROM tidemark.twin_vocabulary t WHERE t.term = v.term)
      AND strpos(tokens, name) > 0 AND tokens ~ format(CASE class WHEN 0 THEN ' ((set|reset|parameter) ([(] )?"?%1$s|%1$s =) ' ELSE ' "?%s ' END, name)
$$;

-- Goes by what the objects that a statement has made or altered turned out to use.
CREATE FUNCTION tidemark.lacked_object(classes oid[], objects oid[], statement text) RETURNS text LANGUAGE sql STABLE AS $$
    WITH made (class, object) AS (
        -- A default is named by its table.
        SELECT CASE class WHEN 'pg_attrdef'::regclass THEN 'pg_class'::regclass ELSE class::regclass END, object FROM unnest(classes, objects) m (class, object)
    ), relations AS (SELECT * FROM pg_class WHERE oid IN (SELECT object FROM made WHERE class = 'pg_class'::regclass)
    ), constraints AS (SELECT * FROM pg_constraint WHERE oid IN (SELECT object FROM made WHERE class = 'pg_constraint'::regclass)
    ), functions AS (SELECT * FROM pg_proc WHERE oid IN (SELECT object FROM made WHERE class = 'pg_proc'::regclass)
    ), triggers AS (SELECT * FROM pg_trigger WHERE oid IN (SELECT object FROM made WHERE class = 'pg_trigger'::regclass)
    ), types AS (SELECT * FROM pg_type WHERE oid IN (SELECT object FROM made WHERE class = 'pg_type'::regclass)
    ), trees (tree) AS (
        SELECT adbin::text FROM pg_attrdef JOIN relations r ON r.oid = adrelid
        UNION ALL SELECT concat(indexprs, indpred) FROM pg_index JOIN relations r ON r.oid = indexrelid
        UNION ALL SELECT partexprs::text FROM pg_partitioned_table JOIN relations r ON r.oid = partrelid
        UNION ALL SELECT conbin::text FROM constraints
        UNION ALL SELECT concat(proargdefaults, prosqlbody) FROM functions
        UNION ALL SELECT tgqual::text FROM triggers
        UNION ALL SELECT typdefaultbin::text FROM types
        UNION ALL SELECT concat(ev_qual, ev_action) FROM pg_rewrite x JOIN made ON (class, object) = (x.tableoid, x.oid)
        UNION ALL SELECT concat(polqual, polwithcheck) FROM pg_policy x JOIN made ON (class, object) = (x.tableoid, x.oid)
        UNION ALL SELECT stxexprs::text FROM pg_statistic_ext x JOIN made ON (class, object) = (x.tableoid, x.oid)
    ), used (class, object) AS (
        -- pg_depend leaves out most of what is built in.
        SELECT class::regclass::oid, found[1]::oid
        FROM trees, (VALUES ('pg_proc', 'funcid|aggfnoid|winfnoid'), ('pg_operator', 'opno'), ('pg_type', 'consttype|resulttype'),
                            ('pg_collation', 'collOid|collation'), ('pg_class', 'relid')) kinds (class, fields),
             regexp_matches(tree, ':(?:' || fields || ') ([0-9]+)', 'g') found
        UNION SELECT refclassid, refobjid FROM pg_depend JOIN made ON (class, object) = (classid, objid)
        UNION SELECT class, object FROM made WHERE class = 'pg_extension'::regclass
        UNION SELECT 'pg_type'::regclass, atttypid FROM pg_attribute JOIN relations r ON r.oid = attrelid
        UNION SELECT 'pg_type'::regclass, unnest(proargtypes::oid[] || prorettype) FROM functions
        UNION SELECT 'pg_collation'::regclass, attcollation FROM pg_attribute JOIN relations r ON r.oid = attrelid
        UNION SELECT 'pg_collation'::regclass, typcollation FROM types
    ), lacked AS MATERIALIZED (
        SELECT * FROM tidemark.vocabulary() v WHERE NOT EXISTS (SELECT FROM tidemark.twin_vocabulary t WHERE t.term = v.term)
    )
    SELECT 'the ' || term FROM lacked l
    WHERE (class, object) IN (TABLE used)
       OR class = 'pg_attribute'::regclass AND ('pg_class'::regclass::oid, object) IN (TABLE used) AND statement ~* ('[[:<:]]' || name || '[[:>:]]')
       -- A body in a string is not parsed until it runs, which may be on the twin.
       OR class = 'pg_proc'::regclass AND EXISTS (SELECT FROM functions WHERE prosrc ~* ('[[:<:]]' || name || ' *[(]'))
          AND NOT EXISTS (SELECT FROM pg_proc p WHERE proname = l.name AND (p.tableoid, p.oid) NOT IN (SELECT class, object FROM lacked))
    UNION ALL
    -- What every grammar has, and only some versions allow.
    SELECT what FROM tidemark.versions v, (
        SELECT '[16,)'::int4range, 'triggers on the TRUNCATE of a foreign table' FROM triggers JOIN pg_foreign_table ON ftrelid = tgrelid WHERE tgtype & 32 <> 0
        UNION ALL SELECT '[17,)', 'exclusion constraints on a partitioned table' FROM constraints JOIN pg_partitioned_table ON partrelid = conrelid WHERE contype = 'x'
        UNION ALL SELECT '[17,)', 'an access method for a partitioned table' FROM relations WHERE relkind = 'p' AND relam <> 0
        UNION ALL SELECT '[17,)', 'the builtin provider of collations' FROM pg_collation x JOIN made ON (class, object) = (x.tableoid, x.oid) WHERE collprovider = 'b'
        UNION ALL SELECT '[17,)', 'infinite intervals' FROM trees WHERE tree ~ ':consttype 1186 [^}]*( (-1|255) 127| 0 -?128) []]'
        UNION ALL SELECT '[18,)', 'OLD and NEW in RETURNING' FROM trees WHERE tree ~ ':varreturningtype [12]'
        UNION ALL SELECT '[18,)', 'foreign keys that are NOT VALID on a partitioned table'
                  FROM constraints JOIN pg_partitioned_table ON partrelid = conrelid WHERE contype = 'f' AND NOT convalidated
        UNION ALL SELECT '(,18)', 'unlogged partitioned tables' FROM relations WHERE relkind = 'p' AND relpersistence = 'u'
    ) allowed (versions, what) WHERE NOT versions @> v.twin
$$;

-- In version 15 a role is a member of another only once, may always take it, and inherits from it if it inherits at all.
CREATE FUNCTION tidemark.lacked_membership() RETURNS text LANGUAGE sql STABLE AS $$
    SELECT format('a membership with options or a grantor of its own, such as %s would have in %s', member::regrole, roleid::regrole)
    FROM pg_auth_members m JOIN pg_authid r ON r.oid = member, tidemark.versions
    WHERE twin = 15 AND (member NOT IN (SELECT tidemark.own_roles()) OR age(m.xmin) <= 0)
    GROUP BY roleid, member HAVING count(*) > 1 OR bool_or(NOT to_jsonb(m) @> jsonb_build_object('inherit_option', rolinherit, 'set_option', true))
$$;

-- After an ALTER ROLE of version 15, where INHERIT also holds for the memberships that the role has already.
CREATE FUNCTION tidemark.inherit_as_of_15() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    UPDATE pg_auth_members SET inherit_option = rolinherit FROM pg_authid r
    WHERE r.oid = member AND inherit_option <> rolinherit AND member NOT IN (SELECT tidemark.own_roles());
    RETURN NULL;
END $$;

-- While one twin is older, it cannot record the names of NOT NULL constraints or who may MAINTAIN a table. pg_upgrade then makes them up,
-- and need not arrive at what the other has come to have. So once their versions agree, the primary logs its own, and the standby adopts them.

CREATE FUNCTION tidemark.is_replicated_schema(namespace oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT nspname !~ '^pg_' AND nspname <> ALL (coalesce((SELECT excluded_schemas FROM tidemark.node), '{}') || '{information_schema,tidemark}'::text[])
    FROM pg_namespace WHERE oid = namespace
$$;

-- "usual" is what goes without saying.
CREATE FUNCTION tidemark.not_nulls() RETURNS TABLE (id oid, place text, state jsonb, usual jsonb) LANGUAGE sql STABLE AS $$
    SELECT k.oid, coalesce(c.oid::regclass || '.' || quote_ident(attname), t.oid::regtype::text), jsonb_build_array(conname, conislocal),
           jsonb_build_array(concat_ws('_', relname, attname, typname, 'not_null')::name, coninhcount = 0)
    FROM pg_constraint k LEFT JOIN pg_class c ON c.oid = conrelid LEFT JOIN pg_attribute ON (attrelid, attnum) = (conrelid, conkey[1])
    LEFT JOIN pg_type t ON t.oid = contypid
    WHERE contype = 'n' AND tidemark.is_replicated_schema(connamespace)
$$;

-- What the owner of a table has granted to a role. It is usual to have MAINTAIN with all seven other privileges, and only then.
CREATE FUNCTION tidemark.maintainers() RETURNS TABLE (relation text, role text, state text, usual text) LANGUAGE sql STABLE AS $$
    SELECT c.oid::regclass::text, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
           coalesce(max(CASE WHEN is_grantable THEN 'grants' ELSE 'has' END) FILTER (WHERE privilege_type = 'MAINTAIN'), 'lacks'),
           CASE WHEN count(*) FILTER (WHERE privilege_type <> 'MAINTAIN') = 7 THEN 'has' ELSE 'lacks' END
    FROM pg_class c, aclexplode(relacl) WHERE grantor = relowner AND relkind <> 'S' AND tidemark.is_replicated_schema(relnamespace) GROUP BY c.oid, grantee
$$;

CREATE FUNCTION tidemark.alignment() RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT jsonb_build_object(
        'not_nulls', (SELECT coalesce(jsonb_object_agg(place, state), '{}') FROM tidemark.not_nulls() WHERE state <> usual),
        'maintainers', ARRAY(SELECT to_jsonb(m) - 'usual' FROM tidemark.maintainers() m WHERE state <> usual))
$$;

CREATE FUNCTION tidemark.log_alignment() RETURNS void LANGUAGE c AS 'MODULE_PATHNAME', 'tidemark_log_alignment';

-- It writes to the catalog, because an inherited constraint cannot be renamed by itself.
CREATE FUNCTION tidemark.rename_not_nulls(ids oid[]) RETURNS text LANGUAGE sql AS $$
    UPDATE pg_constraint SET conname = 'not_null_' || oid WHERE oid = ANY (ids) RETURNING NULL::text
$$;

CREATE FUNCTION tidemark.align(alignment jsonb) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    ids oid[];
    states jsonb[];
    m record;
BEGIN
    SELECT array_agg(id), array_agg(wanted) INTO ids, states
    FROM tidemark.not_nulls(), coalesce(alignment #> ARRAY['not_nulls', place], usual) wanted WHERE state <> wanted;
    PERFORM tidemark.rename_not_nulls(ids); -- one may hold the name that another wants
    UPDATE pg_constraint SET conname = state->>0, conislocal = (state->1)::boolean FROM unnest(ids, states) w (id, state) WHERE oid = id;
    FOR m IN
        SELECT relation, role, coalesce(there.state, usual) AS wanted
        FROM tidemark.maintainers() here FULL JOIN jsonb_to_recordset(alignment->'maintainers') there (relation text, role text, state text) USING (relation, role)
        WHERE coalesce(here.state, 'lacks') <> coalesce(there.state, usual) AND to_regclass(relation) IS NOT NULL
          AND current_setting('server_version_num')::int >= 170000
    LOOP
        EXECUTE format(CASE m.wanted WHEN 'lacks' THEN 'REVOKE MAINTAIN ON %s FROM %s CASCADE'
                                     WHEN 'grants' THEN 'GRANT MAINTAIN ON %s TO %s WITH GRANT OPTION'
                                     ELSE 'GRANT MAINTAIN ON %s TO %s; REVOKE GRANT OPTION FOR MAINTAIN ON %1$s FROM %2$s CASCADE' END,
                       m.relation::regclass, CASE m.role WHEN 'PUBLIC' THEN m.role ELSE to_regrole(m.role)::text END);
    END LOOP;
    RETURN NULL;
END $$;

-- pg_upgrade gives the schemas new OIDs, so what is noted of their former rights can no longer be told apart. It becomes one note, of the
-- schema 0, by which nobody could use any schema before the last of those changes.
CREATE FUNCTION tidemark.finish_pg_upgrade() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    major constant int = current_setting('server_version_num')::int / 10000;
    last bigint;
BEGIN
    UPDATE tidemark.versions SET own = major WHERE own <> major;
    IF FOUND THEN
        last := (SELECT max(u) FROM tidemark.former_readers);
        DELETE FROM tidemark.former_readers;
        INSERT INTO tidemark.former_readers SELECT true, 0, last, '{}', false WHERE last IS NOT NULL;
    END IF;
END $$;

REVOKE ALL ON FUNCTION tidemark.vocabulary, tidemark.share_twin_version, tidemark.note_twin, tidemark.syntax, tidemark.lacked_syntax,
    tidemark.lacked_object, tidemark.lacked_membership, tidemark.is_replicated_schema, tidemark.not_nulls, tidemark.maintainers,
    tidemark.inherit_as_of_15, tidemark.alignment, tidemark.log_alignment, tidemark.rename_not_nulls, tidemark.align, tidemark.finish_pg_upgrade FROM PUBLIC;
