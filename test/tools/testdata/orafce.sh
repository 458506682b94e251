# orafce: Oracle's types and packages, in many schemas of its own.
first() {
	admin -c 'CREATE EXTENSION orafce'
	app -c 'CREATE TABLE legacy (name oracle.varchar2(20), day oracle.date, note oracle.nvarchar2(5))'
	app -c 'CREATE INDEX ON legacy (oracle.substr(name::text, 2))'
	again
}

again() { app -c "INSERT INTO legacy VALUES ('scott', '2020-01-01 10:00', 'é')" -c "UPDATE legacy SET note = 'x'"; }
