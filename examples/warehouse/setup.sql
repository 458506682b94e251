-- The warehouse has the rows of the sync point in "point". It can go back as far as "oldest".
CREATE SCHEMA IF NOT EXISTS feed;
CREATE TABLE IF NOT EXISTS feed.position (only_row boolean PRIMARY KEY DEFAULT true, point bigint NOT NULL, oldest bigint NOT NULL);

-- Every change to the warehouse, with the last sync point before it. An undo is noted too, so it can be undone in turn.
CREATE TABLE IF NOT EXISTS feed.journal (after_point bigint NOT NULL, target regclass NOT NULL, before text, after text);
CREATE INDEX IF NOT EXISTS journal_order ON feed.journal (after_point);

CREATE OR REPLACE FUNCTION feed.note() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO feed.journal VALUES (current_setting('feed.point')::bigint, TG_RELID, OLD::text, NEW::text);
    RETURN NULL;
END $$;

-- Takes a table back to the rows that it had at a sync point.
CREATE OR REPLACE FUNCTION feed.undo(target regclass, back_to bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    later CONSTANT text := 'FROM feed.journal WHERE target = $1 AND after_point >= $2';
BEGIN
    IF back_to < (SELECT oldest FROM feed.position) THEN
        RAISE 'a failover has gone back to sync point %, which is older than the journal: load the warehouse again', back_to;
    END IF;
    EXECUTE format('DELETE FROM %s t WHERE t::text IN (SELECT after %2$s EXCEPT ALL SELECT before %2$s)', target, later) USING target, back_to;
    EXECUTE format('INSERT INTO %1$s SELECT (gone::%1$s).* FROM (SELECT before %2$s EXCEPT ALL SELECT after %2$s) j (gone) WHERE gone IS NOT NULL',
        target, later) USING target, back_to;
END $$;
