\echo Run "tidemark upgrade" to load this file. \quit

-- From 1.0 to 2.0. The build fills in the two lines that begin with an at sign, from what differs between 1.0 and sql/.

-- Functions, views and triggers that are gone, or that cannot be replaced:
-- @drops

-- By hand: changes to the tables and indexes of 1.0. A new column comes last, here and in sql/.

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
