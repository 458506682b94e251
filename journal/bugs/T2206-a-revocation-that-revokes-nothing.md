# T2206: a revocation that revokes nothing

2027-01-09. Mended, but for Raft's port.

**Found by** a model's independent test of the operator's tools. The cause is from reading the code.

Promise: X8. Harm: a revoked operator's certificate goes on working (it pauses the standby). One ordinary fault (the desk is lost).

Trigger: tls.dir is made again from ca.key and ca.crt, all that getting-started.md says to keep. After `certs issue alice`, `certs revoke alice` exits 0 and leaves her earlier certificate good. FORM=earlier: revoking anybody writes a list that lets in all who were revoked before.

Cause: internal/identity/authority.go:150, `Issued` knows only the folder `issued`, and :182 `revoke` takes a missing revoked.crl for an empty one; running processes accept a list that has shrunk. Sibling (reasoned): a new revoked.blocks lacks the earlier blocks.

**The fix.** Since T3302 nobody is revoked without the old list. A revocation now also lists the name, as a serial number that is its hash, and that revokes every certificate of the name from before
that second (`internal/identity/revoked.go`). The list keeps its format, and a former release passes over the entry. What such a key has signed in the archive is vouched for as with any other.

**What is left.** etcd checks the certificates at Raft's port itself, by serial number, and our door passes TLS through untouched. So the entry for the name has no effect on a connection
that a revoked member makes there. The script in `test/known-bugs` now shows this rest.

**The test** is in `internal/cli/revoke_test.go`, whose first revocation is now made without the records.
