# Knex: its migrations and their lock table, a native enum, and a materialized view with an index.
knex() { node "$TESTDATA/node/knex.js" "$1"; }

first() {
	for step in up up down latest; do
		knex $step
		synced
	done
}

again() { knex latest; }
