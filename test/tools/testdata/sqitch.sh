# Sqitch: its registry, and changes that are deployed, verified and reverted through psql.
export SQITCH_FULLNAME=Tester SQITCH_EMAIL=tester@example.com SQITCH_USER_CONFIG=none

first() {
	sqitch init fees --engine pg --target "db:pg://$PGUSER@/$PGDATABASE"
	sqitch add fees -n 'Add fees.'
	echo "BEGIN; CREATE SCHEMA fees; CREATE TABLE fees.rates AS SELECT n AS tier, n * 0.1 AS percent FROM generate_series(1, 9) n;
		CREATE FUNCTION fees.of(cents bigint, tier int) RETURNS numeric STABLE SECURITY DEFINER SET search_path = fees
			RETURN (SELECT cents * percent / 100 FROM fees.rates r WHERE r.tier = of.tier);
		CREATE VIEW fees.columns AS SELECT column_name FROM information_schema.columns WHERE table_schema = 'fees'; COMMIT;" >deploy/fees.sql
	echo 'DROP SCHEMA fees CASCADE;' >revert/fees.sql
	echo 'SELECT fees.of(100, 1) FROM fees.columns;' >verify/fees.sql
	sqitch deploy --verify
}

again() {
	sqitch verify
	sqitch revert -y
	synced
	sqitch deploy --verify
}
