# A suite of real tools

4 January 2027

## The problem

Of 45 cases that outsiders tried with real tools, 23 passed. All our own scenarios passed, because they use our own schema and our own client.

## The design

A tool is a shell script with two functions, so that adding one takes minutes and reads like the tool's own tutorial. Every tool goes through the same
steps, and the judge is PostgreSQL's `pg_dump`, not our checksums.

- **A lab for each tool.** With a shared one, a tool that stops the stream hides all that come after it. A tool takes 10 to 30 s. The short form does share
  a lab, for six tools in about 45 s.
- **The tool runs again after each switchover.** Equal dumps do not show that a user mapping has its options, or that the application may still drop its extension.
- **Scripts wait for a sync point between their steps.** Rows that are written and dropped within one batch are never applied.
- **Two restores.** One replays the migrations from an empty base backup, and the other starts from a dump. They share little code.

Liquibase and Flyway are missing, because Debian does not package them. A JDBC program stands in for their driver.

## What the first run showed

Before any fix, 18 of 31 passed. One failure was a mistake in our script for Sqitch. Ten were faults that the outside tests had found. Two were new,
and had one cause: Active Record and TypeORM install extensions as the application's role, and a copy gave those to the superuser. That is not
in a dump, and we saw it only because the comparison also lists extensions' owners.

pg_cron passed too, and should not have. Its script changed the job after each switchover, to name the new server's port. When we tried it by hand
without that, the job never ran on the new primary, and nothing said so. pg_cron caches its jobs and learns of changes from a trigger, which a standby
does not fire. A promotion now announces that every extension's tables have changed, and the script leaves its job alone.

`reindexdb` passed, although it was known to stop the stream when the decoder is far behind. 50,000 rows do not put it far enough behind, so that
fault needs a test of its own, and this suite does not replace such tests.
