# T2206: a revocation that revokes nothing

2027-01-09. Half mended.

**Found by** a model's independent test of the operator's tools. The cause is from reading the code.

Promise: X8. Harm: a revoked operator's certificate goes on working (it pauses the standby). One ordinary fault (the desk is lost).

Trigger: tls.dir is made again from ca.key and ca.crt, all that getting-started.md says to keep. After `certs issue alice`, `certs revoke alice` exits 0 and leaves her earlier certificate good. FORM=earlier: revoking anybody writes a list that lets in all who were revoked before.

Cause: internal/identity/authority.go:150, `Issued` knows only the folder `issued`, and :182 `revoke` takes a missing revoked.crl for an empty one; running processes accept a list that has shrunk. Sibling (reasoned): a new revoked.blocks lacks the earlier blocks.

**The fix so far** is that of T3302: nobody is revoked without the old list, so no revocation is undone. A certificate from the lost folder is still missed. That needs a list that revokes by name and time, which is a change of format, and has not been tried.

**The test** is `test/known-bugs/T2206-a-revocation-that-revokes-nothing`.
