\echo Run "tidemark upgrade" to load this file. \quit

-- From 2.0 to 3.0. The build fills in the two lines that begin with an at sign, from what differs between 2.0 and sql/.
-- This runs while writes and the stream go on, so no statement may rewrite or scan a large table.

-- Functions, views and triggers that are gone, or that cannot be replaced:
-- @drops

-- By hand: changes to the tables and indexes of 2.0. A new column comes last, here and in sql/.

-- New tables, and whatever else is new or has changed:
-- @changes

-- By hand: changes to rows.
SELECT tidemark.hide_own_tables();
