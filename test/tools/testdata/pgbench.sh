# pgbench: a load with COPY FREEZE, partitions and foreign keys, and its usual transactions.
first() {
	pgbench -q -i --foreign-keys --partitions 2
	again
}

again() {
	pgbench -c 4 -t 50 -M prepared
	expect t 'SELECT (SELECT sum(abalance) FROM pgbench_accounts) = (SELECT sum(bbalance) FROM pgbench_branches)'
}
