# Built-in logical replication to a stock server, from a publication FOR ALL TABLES.
first() {
	app -c 'CREATE TABLE orders (id serial PRIMARY KEY, card text, cents int)' -c 'INSERT INTO orders (cents) SELECT generate_series(1, 100)'
	again
}

# Publications are each server's own, so they are made on the primary of the moment.
again() {
	start_stock_server
	pg_dump --schema-only --no-publications --table 'public.*' | stock >/dev/null
	admin -c 'CREATE PUBLICATION everything FOR ALL TABLES'
	stock -c "CREATE SUBSCRIPTION reports CONNECTION 'host=$PGHOST port=$PGPORT user=postgres' PUBLICATION everything"
	eventually holds "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel" -U postgres -p "$SPARE_PORT"
	app -c 'UPDATE orders SET cents = cents + 1' -c 'INSERT INTO orders (cents) VALUES (1)'
	synced
	eventually holds "SELECT sum(cents) = $(app -c 'SELECT sum(cents) FROM orders') FROM orders" -p "$SPARE_PORT"
	stock -c 'DROP SUBSCRIPTION reports'
	admin -c 'DROP PUBLICATION everything'
}
