
-- The secured watermark, as the agent passes it on for tidemark.max_loss: see src/commit/secured.c.

CREATE FUNCTION tidemark.await_max_loss(wait_ms integer) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_await_max_loss';
CREATE FUNCTION tidemark.note_secured(reign bigint, through bigint, awaits_rejoin boolean, suspended_ms integer) RETURNS boolean
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'tm_note_secured';
CREATE FUNCTION tidemark.max_loss_state(
    OUT asked_lately boolean, OUT secured bigint, OUT suspended boolean, OUT refusing boolean,
    OUT waits bigint, OUT waited_us bigint, OUT refusals bigint, OUT cut_off bigint, OUT unprotected bigint)
    LANGUAGE c AS 'MODULE_PATHNAME', 'tm_max_loss_state';

REVOKE ALL ON FUNCTION tidemark.await_max_loss, tidemark.note_secured, tidemark.max_loss_state FROM PUBLIC;
