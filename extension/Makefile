# The PostgreSQL extension, built with PGXS. "make install" puts it into the server's own folders.
PG_CONFIG ?= pg_config

MODULE_big = tidemark
EXTENSION = tidemark
OBJS = $(patsubst %.c,%.o,$(wildcard src/*.c src/*/*.c))
DATA_built = tidemark--1.0.sql
PG_CPPFLAGS = -Isrc
override with_llvm = no

# Calls within the library are direct, and hot.ld says why functions are placed by name.
PG_CFLAGS = -fno-semantic-interposition -fno-plt -ffunction-sections
SHLIB_LINK = -Wl,-Bsymbolic-functions -Wl,-T,hot.ld

PGXS := $(shell $(PG_CONFIG) --pgxs)
include $(PGXS)

$(OBJS): $(wildcard src/*.h src/*/*.h) Makefile
$(shlib): hot.ld

tidemark--1.0.sql: $(sort $(wildcard sql/*.sql))
	cat $^ > $@
