
-- A server that has started without the library captures no schema change, and the stream would stop at one: see src/decode/unloaded.c.
-- An event trigger needs no library, so this one refuses them. It comes late, since it fires for the rest of this script.
CREATE FUNCTION tidemark.require_library() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF strpos(current_setting('shared_preload_libraries'), 'tidemark') > 0 THEN
        RETURN;
    END IF;
    -- Without the library, any role can set tidemark.internal.
    IF current_setting('tidemark.internal', true) = 'on' AND (SELECT rolsuper FROM pg_roles WHERE rolname = session_user) THEN
        RETURN;
    END IF;
    IF EXISTS (SELECT FROM tidemark.node) THEN
        RAISE 'cannot replicate % while Tidemark is not loaded', tg_tag USING ERRCODE = 'feature_not_supported',
            DETAIL = 'This server is enrolled, and its twin would never hear of the change.',
            HINT = 'Add tidemark to shared_preload_libraries and restart the server. A superuser can SET tidemark.internal = on instead, and the node must then be copied again.';
    END IF;
END $$;
REVOKE ALL ON FUNCTION tidemark.require_library FROM PUBLIC;

CREATE EVENT TRIGGER tidemark_require_library ON ddl_command_start EXECUTE FUNCTION tidemark.require_library();
