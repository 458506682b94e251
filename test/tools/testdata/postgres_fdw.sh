# postgres_fdw: a server, a user mapping and an imported schema, which must all still work after a switchover.
first() {
	admin <<-END
		CREATE EXTENSION postgres_fdw;
		CREATE SERVER warehouse FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '$PGHOST', port '$PGPORT', dbname '$PGDATABASE');
		CREATE USER MAPPING FOR app SERVER warehouse OPTIONS (user 'app', password_required 'false');
		GRANT USAGE ON FOREIGN SERVER warehouse TO app;
	END
	app <<-'END'
		CREATE SCHEMA warehouse; CREATE SCHEMA imported;
		CREATE TABLE warehouse.rates (currency text, rate numeric);
		IMPORT FOREIGN SCHEMA warehouse FROM SERVER warehouse INTO imported;
	END
	again
}

again() {
	admin -c "ALTER SERVER warehouse OPTIONS (SET port '$PGPORT')"
	app -c 'DELETE FROM imported.rates' -c "INSERT INTO imported.rates VALUES ('USD', 1.1), ('GBP', 0.8)"
	expect 2 'SELECT count(*) FROM warehouse.rates'
}
