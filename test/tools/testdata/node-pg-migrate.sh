# node-pg-migrate: roles, a domain, a trigger, and row-level security. Roles take a superuser.
migrate() { DATABASE_URL=${DATABASE_URL/app@/postgres@} node-pg-migrate "$@" --no-verbose; }

first() {
	mkdir migrations
	cat >migrations/1700000000001_disputes.js <<-'END'
		exports.up = (pgm) => {
		  pgm.createDomain("currency", "char(3)", { check: "VALUE ~ '^[A-Z]+$'" });
		  pgm.createTable("disputes", { id: "id", tenant: "text", currency: { type: "currency", default: "EUR" }, changed: "timestamptz" });
		  pgm.createTrigger("disputes", "stamp", { when: "BEFORE", operation: ["INSERT", "UPDATE"], level: "ROW", language: "plpgsql" },
		    "BEGIN NEW.changed = clock_timestamp(); RETURN NEW; END");
		  pgm.sql("INSERT INTO disputes (tenant) SELECT 'support' FROM generate_series(1, 100)");
		};
	END
	cat >migrations/1700000000002_support.js <<-'END'
		exports.up = (pgm) => {
		  pgm.createRole("support", { login: true, password: "secret", inRole: "pg_read_all_stats" });
		  pgm.grantOnTables({ tables: "disputes", privileges: ["SELECT", "UPDATE"], roles: "support" });
		  pgm.createPolicy("disputes", "own", { role: "support", using: "tenant = current_user" });
		};
	END
	for step in up redo; do
		migrate $step
		synced
	done
	admin -c 'ALTER TABLE disputes ENABLE ROW LEVEL SECURITY'
	again
}

again() {
	migrate up
	expect 100 "WITH changed AS (UPDATE disputes SET currency = 'USD' RETURNING 1) SELECT count(*) FROM changed" -U support
}
