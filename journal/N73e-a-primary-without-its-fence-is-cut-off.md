# N73e: a failover cannot tell that a primary which it cannot reach has lost its fence

2027-01-06. Found by a review of the fix of [N73](N73-a-removal-that-only-etcd-remembered.md). **This bug is open.**

**How it shows.** A primary's region is cut off. A superuser starts one of its servers without the library, or releases it by hand. A failover succeeds, and both sides take writes. The case is in `test/known-bugs`.

**Why no fix is possible.** The standby sees the same whether that region was destroyed or not, and must be able to fail over in the first case. In the second, none of Tidemark's code runs in the server that takes the write.
N73 refuses the failover whenever such a server answers.
