
-- The clock: see src/node/clock.c.

CREATE FUNCTION tidemark.clock() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_clock';
CREATE FUNCTION tidemark.observe(ts bigint) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_observe';
CREATE FUNCTION tidemark.last_commit_ts() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_last_commit_ts';
-- Raises the clock with no bound, and reads it.
CREATE FUNCTION tidemark.advance_clock(ts bigint) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_advance_clock';
-- Raises the clock, but no further than tidemark.max_clock_skew beyond the agreed time, and reads it.
CREATE FUNCTION tidemark.follow_clock(ts bigint) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_follow_clock';

-- Lets the marks be up to so many microseconds apart. See src/workers/stride.c.
CREATE FUNCTION tidemark.space_marks(spacing_us bigint) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_space_marks';
REVOKE ALL ON FUNCTION tidemark.space_marks FROM PUBLIC;

-- Says how far another node's clock can be behind: by unseen_lag microseconds, and by so many milliseconds more until a timestamp.
-- See src/commit/order.c.
CREATE FUNCTION tidemark.hold_replies(until bigint, milliseconds int, wall_spread bigint, unseen_lag int DEFAULT 3000,
                                      peer_is_silent boolean DEFAULT false) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_hold_replies';
-- Has the clock been compared with the other nodes' since it was last in doubt? True says that it now has. See src/node/compared.c.
CREATE FUNCTION tidemark.clock_compared(now boolean) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_clock_compared';
CREATE FUNCTION tidemark.doubt_unleased_clock() RETURNS boolean
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_doubt_unleased_clock';
-- The time of day as far as it is believed, or 0. A clock that nobody raises falls back to this.
CREATE FUNCTION tidemark.believed_time() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_believed_time';
-- The clock, unless that stands still: after a start it waits at its last ceiling until this has caught up.
CREATE FUNCTION tidemark.running_time() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_running_time';
REVOKE ALL ON FUNCTION tidemark.hold_replies, tidemark.clock_compared, tidemark.doubt_unleased_clock, tidemark.believed_time, tidemark.running_time FROM PUBLIC;

-- The time that most of the deployment's machines agree on. It is NULL from a start until an agent has set it.
CREATE FUNCTION tidemark.agreed_time() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_agreed_time';
CREATE FUNCTION tidemark.monotonic() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_monotonic_clock';
-- Gives the server the agreed time at a reading of monotonic().
CREATE FUNCTION tidemark.set_time(monotonic bigint, agreed bigint) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_set_time';
REVOKE ALL ON FUNCTION tidemark.follow_clock, tidemark.agreed_time, tidemark.monotonic, tidemark.set_time FROM PUBLIC;

-- No reading above this has left the node while it was a primary. It is not a column of tidemark.node, because it is
-- written four times a second.
CREATE TABLE tidemark.clock_ceiling (ceiling bigint NOT NULL);
INSERT INTO tidemark.clock_ceiling VALUES (0);

CREATE FUNCTION tidemark.next_ceiling() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_next_ceiling';

CREATE FUNCTION tidemark.raise_ceiling() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    raised bigint;
BEGIN
    UPDATE tidemark.clock_ceiling SET ceiling = greatest(ceiling, tidemark.next_ceiling()) RETURNING ceiling INTO STRICT raised;
    RETURN raised;
END $$;

REVOKE ALL ON FUNCTION tidemark.advance_clock, tidemark.next_ceiling, tidemark.raise_ceiling FROM PUBLIC;
