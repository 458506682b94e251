# pglogical changes its own tables from inside a DROP, past the executor, which would leave the standby with other rows. So it is
# refused in a replicated schema, and its library does no harm by being loaded.
first() { again; }

again() {
	refusal=$(admin -c 'CREATE EXTENSION pglogical' 2>&1) && fail 'pglogical was not refused'
	[[ $refusal == *'uses it as a catalog'* ]] || fail "$refusal"
	app -c 'CREATE TABLE feed (id int PRIMARY KEY)' -c 'INSERT INTO feed VALUES (1)'
	synced
	app -c 'DROP TABLE feed'
}
