
-- Statements for foreign tables and user mappings, written from the catalog.

CREATE FUNCTION tidemark.options_sql(options text[]) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT coalesce(' OPTIONS (' || string_agg(format('%I %L', option_name, option_value), ', ') || ')', '') FROM pg_options_to_table(options)
$$;

-- IMPORT FOREIGN SCHEMA asks a remote server, which the standby may not reach and which may give another answer later. So the
-- standby gets this statement for each table that was imported.
CREATE FUNCTION tidemark.foreign_table_sql(relid oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT format('CREATE FOREIGN TABLE %s (%s) SERVER %I%s', relid::regclass, concat_ws(', ',
        (SELECT string_agg(concat(format('%I %s', attname, format_type(atttypid, atttypmod)), tidemark.options_sql(attfdwoptions),
                    CASE WHEN attcollation <> typcollation THEN ' COLLATE ' || attcollation::regcollation::text END,
                    CASE WHEN attgenerated = '' THEN ' DEFAULT ' || expression ELSE ' GENERATED ALWAYS AS (' || expression || ')' END,
                    CASE attgenerated WHEN 's' THEN ' STORED' END,
                    (SELECT format(' CONSTRAINT %I', conname) FROM pg_constraint WHERE conrelid = relid AND contype = 'n' AND conkey[1] = attnum),
                    CASE WHEN attnotnull THEN ' NOT NULL' END), ', ' ORDER BY attnum)
         FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
              pg_get_expr(adbin, adrelid) expression
         WHERE attrelid = relid AND attnum > 0),
        (SELECT string_agg(format('CONSTRAINT %I %s', conname, pg_get_constraintdef(oid)), ', ' ORDER BY oid)
         FROM pg_constraint WHERE conrelid = relid AND contype = 'c')),
        srvname, tidemark.options_sql(ftoptions))
    FROM pg_foreign_table JOIN pg_foreign_server s ON s.oid = ftserver WHERE ftrelid = relid
$$;

-- What follows CREATE USER MAPPING or DROP USER MAPPING to name one.
CREATE FUNCTION tidemark.user_mapping_name(mapping oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT format('FOR %s SERVER %I', CASE WHEN umuser = 0 THEN 'PUBLIC' ELSE umuser::regrole::text END, srvname)
    FROM pg_user_mapping m JOIN pg_foreign_server s ON s.oid = umserver WHERE m.oid = mapping
$$;

CREATE FUNCTION tidemark.user_mapping_sql(mapping oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT 'CREATE USER MAPPING ' || tidemark.user_mapping_name(mapping) || tidemark.options_sql(umoptions) FROM pg_user_mapping WHERE oid = mapping
$$;

-- Statements in the form that anybody may read. See src/capture/secrets.c.
CREATE FUNCTION tidemark.without_secrets(sql text, standard_strings boolean) RETURNS text
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tidemark_without_secrets';

REVOKE ALL ON FUNCTION tidemark.options_sql, tidemark.foreign_table_sql, tidemark.user_mapping_name, tidemark.user_mapping_sql,
    tidemark.without_secrets FROM PUBLIC;
