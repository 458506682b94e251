# PL/Python: functions in an index, a check and a trigger, and a procedure that migrates and commits.
first() {
	admin -c 'CREATE EXTENSION jsonb_plpython3u CASCADE' -c "CREATE FUNCTION masked(card text) RETURNS text IMMUTABLE LANGUAGE plpython3u AS 'return card[-4:]'" \
		-c "CREATE FUNCTION keys(j jsonb) RETURNS int IMMUTABLE TRANSFORM FOR TYPE jsonb LANGUAGE plpython3u AS 'return len(j)'" \
		-c "CREATE PROCEDURE rotate() LANGUAGE plpython3u AS 'plpy.execute(\"DROP TABLE IF EXISTS old_cards\"); plpy.commit(); plpy.execute(\"CREATE TABLE old_cards AS TABLE cards\")'"
	app -c "CREATE TABLE cards (card text CHECK (masked(card) <> ''), extra jsonb)" -c 'CREATE INDEX ON cards (masked(card))' -c 'CREATE INDEX ON cards (keys(extra))'
	again
}

again() { app -c "INSERT INTO cards VALUES ('4111111111111111', '{\"a\": 1}')" -c 'CALL rotate()'; }
