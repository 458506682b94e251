# sysbench: tables that are created side by side, and transactions that delete a row and insert it again.
bench() { sysbench oltp_read_write --db-driver=pgsql --pgsql-{host="$PGHOST",port="$PGPORT",user="$PGUSER",db="$PGDATABASE"} --tables=4 --table-size=3000 --threads=4 "$@"; }

first() {
	bench prepare
	again
}

again() { bench --events=300 --time=0 run; }
