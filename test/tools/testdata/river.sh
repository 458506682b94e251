# River: its migrations, which make unlogged tables for the election of a leader, and workers that run jobs.
first() { again; }

again() { "$TOOLS/gotools" river; }
