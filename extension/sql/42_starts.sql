
-- Each start of this node as a primary's leader: a restart, or the promotion of a replica. A start may have lost the end of
-- the log, and what is written afterwards takes the same positions. A mark that lies beyond log_end, and is older than the
-- start, is therefore not in this log. That can be told even when the log itself is no longer there to be read.
CREATE TABLE tidemark.starts (
    incarnation bigint PRIMARY KEY,
    log_end     pg_lsn NOT NULL,
    began       bigint NOT NULL, -- by the agreed time once that is known, and until then by the wall clock
    monotonic   bigint NOT NULL  -- the same moment, by tidemark.monotonic()
);

-- The incarnation whose row in tidemark.starts is complete.
ALTER TABLE tidemark.clock_ceiling ADD dated_incarnation bigint;
-- Set if the life that wrote the row has given its lease back, and has given out no later timestamp: see src/workers/hand_back.c.
ALTER TABLE tidemark.clock_ceiling ADD final_clock bigint;

-- No mark is logged before an incarnation has raised the ceiling, so every mark comes after its start's row.
CREATE FUNCTION tidemark.note_start() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- A server that starts without recovery has its last checkpoint at the end of its log.
    INSERT INTO tidemark.starts
    SELECT tidemark.incarnation(), coalesce(pg_last_wal_replay_lsn(), (pg_control_checkpoint()).checkpoint_lsn),
           extract(epoch FROM clock_timestamp()) * 1000000, tidemark.monotonic()
     WHERE NOT EXISTS (SELECT FROM tidemark.starts WHERE incarnation = tidemark.incarnation());
    IF tidemark.agreed_time() IS NOT NULL THEN
        UPDATE tidemark.starts SET began = tidemark.agreed_time() - (tidemark.monotonic() - monotonic)
         WHERE incarnation = tidemark.incarnation();
        NEW.dated_incarnation := tidemark.incarnation();
    END IF;
    RETURN NEW;
END $$;
REVOKE ALL ON FUNCTION tidemark.note_start FROM PUBLIC;

CREATE TRIGGER note_start BEFORE UPDATE ON tidemark.clock_ceiling
    FOR EACH ROW WHEN (NEW.dated_incarnation IS DISTINCT FROM tidemark.incarnation()) EXECUTE FUNCTION tidemark.note_start();
ALTER TABLE tidemark.clock_ceiling ENABLE ALWAYS TRIGGER note_start;
