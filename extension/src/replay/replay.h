/*
 * replay.h
 *		Running a captured schema change on the standby or in a restore, as its original role.
 */
#ifndef TIDEMARK_REPLAY_H
#define TIDEMARK_REPLAY_H

#include "nodes/parsenodes.h"
#include "utils/jsonb.h"

#include "ddl/ddl.h"

typedef List *(*TmReplayer) (JsonbContainer *record);

/* adapt.c */
extern List *tm_adapt_statement(Node *tree, const char *bound);
extern void tm_look_up_column_types(Node *tree);
extern Node *tm_look_up_index_names(Node *tree, const char *sql);
extern List *tm_take_copied_indexes(TmStatement *statement);
extern Node *tm_trust_checks(Node *tree, bool *mark_afterwards);
extern void tm_mark_new_checks_valid(List *created);
extern List *tm_suspend_checks(Node *tree);
extern List *tm_postpone_merges(Node *tree, List *suspended);
extern List *tm_postpone_new_owner(Node *tree, List *postponed);
extern void tm_resume_checks(List *suspended);
extern bool tm_family_has_rows(Oid relid);
extern void tm_check_local_values(Oid relid, int column);
extern void tm_repeat_rebuild(ReindexStmt *reindex);
extern void tm_purge_dead_rows(Node *tree);

/* adoption.c */
extern bool tm_have_same_entries(Relation a, Relation b);
extern bool tm_create_from_spare(Node *tree, const char *sql, List **created);
extern void tm_clear_spares_for_change(const char *builds, Node *only_statement);

/* alias.c */
extern void tm_begin_alias(const char *name, Node *tree);
extern void tm_end_alias(void);

/* building.c */
extern void tm_be_impatient(void);
extern void tm_begin_guess(void);

/* pairing.c */
extern void tm_forget_index_order(void);

/* replay.c */
extern int64 tm_replayed_batch(void);

/* publications.c */
extern void tm_clear_publications_for(Node *tree);
extern void tm_review_publications(void);

/* restoring.c */
extern Node *tm_keep_passwords(Node *tree, bool opened, List *own_roles);
extern bool tm_is_passed_over(AlterTableStmt *alter, Oid relid, ColumnDef *column);
extern bool tm_is_still_due(AlterTableStmt *postponed);
extern List *tm_postpone_defaults(Node *tree, JsonbContainer *births);

/* shadows.c */
extern int64 tm_build_of_shadow(Oid shadow);
extern bool tm_has_shadow(int64 table_id);
extern void tm_drop_shadow(Oid shadow);

/* shedding.c */
extern void tm_shed_locks(void);

/* temporary.c */
extern List *tm_replay_past_temporary_objects(TmReplayer run, JsonbContainer *record);

/* trusted.c */
extern bool tm_is_worth_trusting(Oid relid);
extern List *tm_begin_trust(Node *tree, bool ran_on_primary);
extern void tm_end_trust(List *checks);
extern bool tm_query_is_needless(QueryDesc *query);

/* vacated.c */
extern void tm_vacated_init(void);
extern void tm_watch_vacated_names(void);
extern void tm_store_vacated_names(int64 u);

#endif							/* TIDEMARK_REPLAY_H */
