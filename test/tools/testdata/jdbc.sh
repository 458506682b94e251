# PostgreSQL's JDBC driver: rewritten batches, server-side statements in binary, a savepoint for each statement, and COPY.
first() { again; }

again() { java -cp /usr/share/java/postgresql.jar "$TESTDATA/Ledger.java"; }
