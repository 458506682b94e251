# usage: run.sh TOOL FUNCTION
#
# Runs a function of TOOL.sh in a folder that the tool keeps from one call to the next. The test sets:
#   PGHOST, PGPORT, PGUSER, PGDATABASE   the primary, as an application's role that is no superuser
#   STANDBY                              a superuser's conninfo for the standby
#   PRIMARY_DATA, PRIMARY_LOG, STANDBY_LOG
#   SPARE_PORT                           a free port
#   TESTDATA, TOOLS                      this folder, and the one where "make test-tools" installs from npm and Go
set -euo pipefail

export DATABASE_URL="postgres://$PGUSER@$PGHOST:$PGPORT/$PGDATABASE?sslmode=disable"
export NODE_PATH=$TOOLS/node_modules PATH=$PATH:$TOOLS/node_modules/.bin:/usr/sbin PYTHONDONTWRITEBYTECODE=1

app() { psql -XqAt -v ON_ERROR_STOP=1 "$@"; }
admin() { app -U postgres "$@"; }

fail() {
	echo "$*" >&2
	exit 1
}

# expect VALUE SQL [PSQL_OPTION...]
expect() {
	local got
	got=$(app "${@:3}" -c "$2")
	[ "$got" = "$1" ] || fail "$2: gave \"$got\", and not \"$1\""
}

# eventually COMMAND... repeats a command until it succeeds.
eventually() {
	local deadline=$((SECONDS + 120))
	until "$@"; do
		((SECONDS < deadline)) || fail "gave up waiting for: $*"
		sleep 0.05
	done
}

# holds SQL [PSQL_OPTION...]
holds() { [ "$(app "${@:2}" -c "$1")" = t ]; }

# Waits until the standby has all that was committed so far. Rows that are written and dropped within one batch are never
# applied, which would hide faults, so scripts call this between their steps.
synced() { eventually holds "SELECT max(u) > $(admin -c 'SELECT tidemark.clock()') FROM tidemark.sync_points" -d "$STANDBY"; }

# Runs a command as the user who owns the servers' files.
as_server() {
	if [ "$(id -u)" = 0 ]; then runuser -u "$(stat -c %U "$PRIMARY_DATA/")" -- "$@"; else "$@"; fi
}

# start_server DATA_FOLDER starts a server on SPARE_PORT, which stops when the script ends.
start_server() {
	trap "as_server pg_ctl -s -D '$PWD/$1' -m immediate stop" EXIT
	as_server pg_ctl -s -w -t 120 -D "$PWD/$1" -l "$PWD/$1.log" -o "-p $SPARE_PORT -k '' -c fsync=off" start || fail "$(tail "$1.log")"
}

# Starts an empty server that knows nothing of Tidemark. "stock" is psql for it.
start_stock_server() {
	rm -rf stock
	as_server initdb -D "$PWD/stock" -U postgres -A trust -E UTF8 --locale=C --no-sync >/dev/null
	start_server stock
	stock -c "CREATE ROLE $PGUSER LOGIN"
}
stock() { admin -p "$SPARE_PORT" "$@"; }

source "$TESTDATA/$1.sh"
"$2"
