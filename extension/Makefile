# make -C extension PG_CONFIG=/path/to/pg_config install

MODULE_big = tidemark
OBJS = columns.o crew.o deposit.o guard.o guard_ddl.o guard_plan.o indexes.o job.o \
	join.o rows.o seal.o target.o tasks.o tidemark.o users_code.o values.o wire.o worker.o
OBJS += guard_cache.o guard_names.o guard_owner.o guard_routines.o guard_sequence.o guard_unique.o own_rights.o
OBJS += readers_settings.o table_states.o vouching.o
OBJS += key_runs.o
EXTRA_CLEAN = compat
PGFILEDESC = "tidemark - writes and guards a replica's tables"

# No query calls these functions often enough for the JIT to gain from their bitcode.
override with_llvm = no

PG_CONFIG ?= pg_config
PGXS := $(shell $(PG_CONFIG) --pgxs)
ifeq ($(wildcard $(PGXS)),)
$(error $(PG_CONFIG) leads to no server headers. Install them, as from postgresql-server-dev-18, and set PG_CONFIG)
endif
include $(PGXS)

# Some builds, such as conda-forge's, name a compiler that only their build machine had. Its
# options may be unknown to ours, and its C library had a header that newer ones lack.
ifeq ($(shell command -v $(firstword $(CC))),)
CC = cc
override CFLAGS = -O2 -g -Wall -Wmissing-prototypes -Wpointer-arith -Wdeclaration-after-statement \
	-fno-strict-aliasing -fwrapv -fstack-protector-strong -fPIC $(COPT)
override CPPFLAGS += -idirafter compat
$(OBJS): compat/xlocale.h
compat/xlocale.h:
	mkdir -p compat && echo '#include <locale.h>' >$@
endif

$(OBJS): $(wildcard $(srcdir)/*.h)
