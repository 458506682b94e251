
-- The upper half of 64-bit transaction ids: see src/node/xid_epoch.c. It has nothing to do with the role record's epoch.

CREATE FUNCTION tidemark.next_xid() RETURNS bigint
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_next_xid';
-- Raises the upper half of transaction ids to epoch, or gives the processes that are in the way.
CREATE FUNCTION tidemark.raise_xid_epoch(epoch int) RETURNS int[]
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_raise_xid_epoch';
-- Turns applications' logins away for that long, while a promotion ends readers.
CREATE FUNCTION tidemark.close_logins(milliseconds int) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_close_logins';

-- The first epoch that this server is more than 2^30 transactions short of. The margin covers the ids that it may give out
-- after the last sample that its twin hears of.
CREATE FUNCTION tidemark.unused_xid_epoch() RETURNS bigint
    LANGUAGE sql RETURN ((tidemark.next_xid() + (1 << 30)) >> 32) + 1;

REVOKE ALL ON FUNCTION tidemark.next_xid, tidemark.raise_xid_epoch, tidemark.close_logins, tidemark.unused_xid_epoch FROM PUBLIC;
