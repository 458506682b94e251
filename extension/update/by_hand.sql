\echo Run "tidemark upgrade" to load this file. \quit

-- From 1.0 to 2.0. The build fills in the two lines that begin with an at sign, from what differs between 1.0 and sql/.

-- Functions, views and triggers that are gone, or that cannot be replaced:
-- @drops

-- By hand: changes to the tables and indexes of 1.0. A new column comes last, here and in sql/.

-- New tables, and whatever else is new or has changed:
-- @changes

-- By hand: changes to rows.
