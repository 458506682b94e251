\echo Run "tidemark upgrade" to load this file. \quit

-- From 1.0 to 2.0. The build fills in the two lines that begin with an at sign, from what differs between those two.

-- Functions, views and triggers that are gone, or that cannot be replaced:
-- @drops

-- By hand: changes to the tables and indexes of 1.0.
ALTER TABLE tidemark.batches ADD link bytea, ADD has_commits boolean NOT NULL DEFAULT false, ADD link_in_doubt boolean NOT NULL DEFAULT false;
ALTER TABLE tidemark.markers ADD commits bytea, ADD lost_until bigint;
ALTER TABLE tidemark.lives ADD ended_at bigint, ADD whole boolean NOT NULL DEFAULT false;
ALTER TABLE tidemark.pins ADD emptied_in bigint NOT NULL DEFAULT 0, ADD follows_ledger boolean NOT NULL DEFAULT false;
ALTER TABLE tidemark.sums ALTER sum SET STORAGE EXTERNAL, SET (toast_tuple_target = 8160);
ALTER TABLE tidemark.tables ADD births bytea[], ADD binding int[], ADD ever_bound int[];
ALTER TABLE tidemark.tables ALTER births SET STORAGE MAIN, ALTER binding SET STORAGE MAIN, ALTER ever_bound SET STORAGE MAIN;

-- A decision now names its parts. An old one names none, and only keeps its identifier from being used again. The table is made
-- anew, because the C code cannot step over dropped columns.
DROP TABLE tidemark.announcements, tidemark.committed_parts;
CREATE TABLE tidemark.old_decisions (gid text, ts bigint, expires bigint);
INSERT INTO tidemark.old_decisions SELECT gid, ts, expires FROM tidemark.decisions;
DROP TABLE tidemark.decisions;
CREATE TABLE tidemark.decisions (
    gid     text COLLATE "C" PRIMARY KEY,
    ts      bigint,
    expires bigint,  -- the same as ts, until a resolver has read the row; then NULL
    parts   bigint[] -- the numbers of the parts whose tickets the client brought
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);
CREATE INDEX ON tidemark.decisions (expires);
INSERT INTO tidemark.decisions (gid, ts, expires) TABLE tidemark.old_decisions;
DROP TABLE tidemark.old_decisions;

-- New tables, and whatever else is new or has changed:
-- @changes

-- By hand: changes to rows.

-- The archive now holds secrets sealed. What a standby had kept in their place goes into one table.
INSERT INTO tidemark.kept_secrets
SELECT u, step, 'ROLE ' || role, array_remove(ARRAY[password], NULL), current FROM tidemark.dropped_passwords
UNION ALL SELECT u, step, object, options, true FROM tidemark.former_options
UNION ALL SELECT -1, 0, 'ROLE ' || role, array_remove(ARRAY[password], NULL), current FROM tidemark.kept_passwords
UNION ALL SELECT -1, 0, object, options, true FROM tidemark.kept_options;
INSERT INTO tidemark.names_at_upgrade
SELECT 'SERVER ' || srvname, oid, NULL FROM pg_catalog.pg_foreign_server
UNION ALL SELECT tidemark.user_mapping_name(oid), NULL, oid FROM pg_catalog.pg_user_mapping;
INSERT INTO tidemark.passwords_in_doubt SELECT role, password FROM tidemark.doubtful_passwords;
DROP TABLE tidemark.dropped_passwords, tidemark.former_options, tidemark.kept_passwords, tidemark.kept_options, tidemark.doubtful_options,
    tidemark.doubtful_passwords, tidemark.former_role_names, tidemark.former_server_names;

-- A copy made by 1.0 marked a partition's keys otherwise than its original, so one DROP CONSTRAINT could have two outcomes.
-- Both twins now take the marks that a dump gives.
UPDATE pg_catalog.pg_constraint SET connoinherit = true FROM pg_catalog.pg_class c
WHERE c.oid = conrelid AND c.oid >= 16384 AND contype IN ('f', 'p', 'u', 'x') AND NOT connoinherit AND (contype <> 'f' OR relkind <> 'p');
UPDATE pg_catalog.pg_constraint SET connoinherit = false FROM pg_catalog.pg_class c
WHERE c.oid = conrelid AND contype = 'f' AND connoinherit AND relkind = 'p';
