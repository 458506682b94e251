# The extensions that come with PostgreSQL, installed by an application's own role where PostgreSQL trusts them.
first() {
	app <<-'END'
		CREATE SCHEMA vault;
		CREATE EXTENSION pgcrypto; CREATE EXTENSION btree_gist; CREATE EXTENSION pg_trgm; CREATE EXTENSION "uuid-ossp";
		CREATE EXTENSION citext VERSION '1.4'; CREATE EXTENSION hstore; CREATE EXTENSION ltree;
		CREATE TABLE vault.cards (
			id uuid PRIMARY KEY DEFAULT uuid_generate_v4(), number bytea, holder citext, labels hstore, path ltree, valid tstzrange,
			EXCLUDE USING gist (id WITH =, valid WITH &&));
		CREATE INDEX ON vault.cards USING gin ((holder::text) gin_trgm_ops);
		CREATE UNIQUE INDEX ON vault.cards (digest(number, 'sha256'));
		CREATE TABLE vault.regions AS SELECT n, 'eu' AS name FROM generate_series(1, 30000) n;
		CREATE MATERIALIZED VIEW vault.holders AS SELECT holder, count(*) FROM vault.cards GROUP BY holder;
		CREATE UNIQUE INDEX ON vault.holders (holder);
	END
	synced
	# Such a function is not truly immutable, but PostgreSQL cannot tell, and PostGIS's ST_Transform is like it.
	app <<-'END'
		CREATE FUNCTION vault.region(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS
			'DECLARE found text; BEGIN SELECT name INTO STRICT found FROM vault.regions WHERE n = $1; RETURN found; END';
		CREATE TABLE vault.issuers AS SELECT 30000 AS region;
		CREATE INDEX ON vault.issuers (vault.region(region));
	END
	again
}

again() {
	app <<-'END'
		INSERT INTO vault.cards (number, holder, labels, path, valid)
		SELECT pgp_sym_encrypt('4111' || n, 'key'), 'Holder ' || n % 10, hstore('n', n::text), 'eu.de', tstzrange(now(), NULL) FROM generate_series(1, 50) n;
		UPDATE vault.cards SET number = pgp_sym_encrypt(pgp_sym_decrypt(number, 'key'), 'key') WHERE holder = 'HOLDER 1';
		REFRESH MATERIALIZED VIEW vault.holders;
		REFRESH MATERIALIZED VIEW CONCURRENTLY vault.holders;
		DROP EXTENSION IF EXISTS tablefunc;
		CREATE EXTENSION tablefunc;
	END
	expect 10 'SELECT count(*) FROM vault.holders'
}
