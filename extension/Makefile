# The PostgreSQL extension, built with PGXS. "make install" puts it into the server's own folders.
PG_CONFIG ?= pg_config

MODULE_big = tidemark
EXTENSION = tidemark
OBJS = $(patsubst %.c,%.o,$(wildcard src/*.c src/*/*.c))
DATA_built = tidemark--2.0.sql tidemark--1.0--2.0.sql
PG_CPPFLAGS = -Isrc
override with_llvm = no

PGXS := $(shell $(PG_CONFIG) --pgxs)
include $(PGXS)

$(OBJS): $(wildcard src/*.h src/*/*.h)

tidemark--2.0.sql: $(sort $(wildcard sql/*.sql))
	cat $^ > $@

tidemark--1.0--2.0.sql: update/generate update/1.0.sql.gz tidemark--2.0.sql update/by_hand.sql
	perl $^ > $@
