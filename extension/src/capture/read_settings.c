/*
 * read_settings.c
 *		Finds the custom settings that a schema change reads.
 *
 * A default or a check may call a function that reads a setting by a name which
 * it computes, and the standby then needs the session's value.  The session's
 * other settings are none of the standby's business, and may be keys.
 *
 * No hook sees the argument of current_setting().  But that function calls the
 * setting's own show_hook, which a setting that no library has defined lacks.
 * Such a hook takes no argument, so each setting gets a function of its own.
 */
#include "postgres.h"

#include "nodes/value.h"
#include "utils/guc_tables.h"
#include "utils/memutils.h"

#include "capture/capture.h"
#include "ddl/ddl.h"

#define EIGHT(each, n) each(n##0) each(n##1) each(n##2) each(n##3) each(n##4) each(n##5) each(n##6) each(n##7)
#define EACH_SLOT(each) EIGHT(each, 00) EIGHT(each, 01) EIGHT(each, 02) EIGHT(each, 03) EIGHT(each, 04) EIGHT(each, 05) EIGHT(each, 06) EIGHT(each, 07)

static const char *show(int slot);

#define DEFINE_HOOK(octal) static const char *show_##octal(void) { return show(octal); }
#define LIST_HOOK(octal) show_##octal,

EACH_SLOT(DEFINE_HOOK)

static const GucShowHook hooks[] = {EACH_SLOT(LIST_HOOK)};

/* The setting that has each hook, for the rest of the session. */
static char *names[lengthof(hooks)];
static int	used;

static bool
standby_will_read(void)
{
	return tm_statement_evaluates_on_standby() && tm_statement->event_trigger == NULL;
}

static void
note_read(const char *name)
{
	MemoryContext caller = MemoryContextSwitchTo(GetMemoryChunkContext(tm_statement));

	if (!list_member(tm_statement->read_settings, &(String) {T_String, unconstify(char *, name)}))
		tm_statement->read_settings = lappend(tm_statement->read_settings, makeString(pstrdup(name)));
	MemoryContextSwitchTo(caller);
}

static const char *
show(int slot)
{
	const char *value = GetConfigOption(names[slot], false, false);

	if (standby_will_read())
		note_read(names[slot]);
	return value != NULL ? value : "";
}

/* Call this before current_setting() runs.  A setting for which no hook is left counts as read. */
void
tm_watch_settings(void)
{
	int			count = 0;
	struct config_generic **settings = standby_will_read() ? tm_settings(&count) : NULL;

	for (int i = 0; i < count; i++)
	{
		struct config_string *setting = (struct config_string *) settings[i];

		if (!(setting->gen.flags & GUC_CUSTOM_PLACEHOLDER) || !tm_is_custom_setting(setting->gen.name) || setting->show_hook != NULL)
			continue;
		if (used == lengthof(hooks))
			note_read(setting->gen.name);
		else
		{
			names[used] = MemoryContextStrdup(TopMemoryContext, setting->gen.name);
			setting->show_hook = hooks[used++];
		}
	}
}
