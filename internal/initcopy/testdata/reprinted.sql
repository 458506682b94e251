-- PostgreSQL prints these in one way, and in another once it has read that text back.
CREATE TYPE mood AS ENUM ('good', 'bad');
CREATE DOMAIN code AS varchar(3) CHECK (VALUE IN ('EUR', 'USD') AND length(VALUE) BETWEEN 1 AND 3);
CREATE TABLE t (
    state varchar(10) CHECK (state IN ('open', 'paid', NULL)),
    other varchar CHECK (other NOT IN ('a]', 'b'' AND (')) CHECK (other = ANY (ARRAY['x', state]::text[])),
    fixed char(2) CHECK (fixed IN ('a', 'b')),
    c code CHECK (c IN ('EUR', 'USD')),
    m mood CHECK (m IN ('good', 'bad')),
    n int CHECK (n BETWEEN 1 AND 9 AND n <> 5) CHECK (n NOT BETWEEN 20 AND 30 OR n = 25) CHECK (n BETWEEN SYMMETRIC 9 AND 1 OR n = 0),
    big bigint DEFAULT -1 CHECK (big IN (1, -2, 3000000000)) CHECK (big > 0 AND (big < 9 AND big <> 4)),
    cents numeric DEFAULT 1e3 CHECK (cents IN (1, 2.5)) CHECK (cents IN (n, big, 1) OR cents > 3),
    rate float8 DEFAULT -1.5 CHECK (rate IN (1, 2)) CHECK ((n, big) IN ((1, 2), (3, 4)) OR n IS NULL),
    open boolean GENERATED ALWAYS AS (state IN ('open', 'new') AND n BETWEEN 1 AND 2) STORED,
    tags varchar[] DEFAULT ARRAY['a', 'b'], grid bigint[] DEFAULT ARRAY[[1, 2], [3, 4]], nothing text[] DEFAULT ARRAY[]::varchar[],
    CHECK ((n, big) = (1, 2) AND n > 0), CHECK ((n, big) IS DISTINCT FROM (1, 2) OR n > 0), CHECK (tags <@ ARRAY['a', 'b']::varchar[]));
CREATE INDEX ON t ((state IN ('a', 'b'))) WHERE n BETWEEN 1 AND 2 AND state IN ('open', 'paid');
CREATE POLICY p ON t USING (n BETWEEN 1 AND 2 AND state IN ('open', 'paid') AND EXISTS (SELECT 'x' FROM t));
CREATE VIEW v AS
    SELECT 'a' AS label, 1 AS one, NULL::int AS nil, 1.5::float8 AS f, n, state FROM t WHERE n BETWEEN 1 AND 2 AND state IN ('open', 'paid')
    UNION ALL SELECT 'b', -2, NULL, -1, n + 1, 'x' FROM t WHERE EXISTS (SELECT 1, 'x', NULL, -1, 3000000000, true) AND n IN (SELECT -1);
CREATE VIEW w AS SELECT 'x', count(*) FILTER (WHERE n BETWEEN 1 AND 2 AND big > 0), CASE state WHEN 'a' THEN 1 END, (SELECT 'y') AS y
    FROM t JOIN (VALUES ('a', 1)) x (l, n) USING (n) GROUP BY state HAVING state IN ('a', 'b') ORDER BY 1;
CREATE MATERIALIZED VIEW mv AS WITH r AS (SELECT 'a' AS k UNION SELECT 'b') SELECT k FROM r, t WHERE state IN ('a', 'b');
CREATE FUNCTION f(a varchar, n int DEFAULT -1) RETURNS boolean RETURN a IN ('x', 'y') AND n BETWEEN 1 AND 2;
CREATE FUNCTION g() RETURNS text BEGIN ATOMIC INSERT INTO t (n, state) SELECT -1, 'x'; SELECT 'done'; END;
CREATE RULE r AS ON DELETE TO t WHERE old.n BETWEEN 1 AND 2 AND old.state IN ('a', 'b') DO ALSO SELECT 'gone', -1;
CREATE FUNCTION nop() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER nop BEFORE UPDATE ON t FOR EACH ROW WHEN (new.n BETWEEN 1 AND 2 AND new.state IN ('a', 'b')) EXECUTE FUNCTION nop();
CREATE STATISTICS s ON (state IN ('a', 'b')), n FROM t;
CREATE TABLE parted (state varchar, n int) PARTITION BY LIST ((state IN ('a', 'b')));
CREATE TABLE part PARTITION OF parted FOR VALUES IN (true);
ALTER TABLE parted ADD CHECK (state IN ('a', 'b') AND n BETWEEN 1 AND 2);
CREATE TABLE widened (state varchar(5) CHECK (state IN ('a', 'b')), n int DEFAULT 1 CHECK (n IN (1, 2)));
ALTER TABLE widened ALTER state TYPE text, ALTER n TYPE bigint;
CREATE TYPE grown AS (a int, b int);
CREATE DOMAIN "Short" AS varchar(3);
CREATE TABLE of_grown (g grown DEFAULT ROW(1, NULL) CHECK (g <> ROW(1, 2)::grown));
CREATE TYPE plainly_grown AS (a int);
CREATE VIEW builds_grown AS SELECT ROW(1)::plainly_grown;
ALTER TYPE grown ADD ATTRIBUTE c numeric(5, 2), ADD ATTRIBUTE d "Short", ADD ATTRIBUTE e timestamp(3)[];
ALTER TYPE plainly_grown ADD ATTRIBUTE b int;
