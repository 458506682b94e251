# T3405: a pooled connection locks on the former primary

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of the fixes since 4978ca28. The cause is from reading the code.

Promise: that of T2109. docs/applications.md:19 covers only sessions that listen or lock at the step down.

Harm: two workers hold one advisory lock, and a listener hears nothing, with no error.

Trigger: a connection made with target_session_attrs=read-write is idle at a switchover, and locks or listens afterwards.

Cause: end_primarys_sessions (extension/sql/11_fence.sql:109) runs once, and a standby takes LISTEN and advisory locks from sessions that began when it was the primary.

**The test** is `test/known-bugs/T3405-a-pooled-connection-locks-on-the-former-primary`.
