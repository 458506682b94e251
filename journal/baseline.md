# The baseline

`v0.1.0` is commit 675a3df: the first version that was correct from end to end, before any tuning. These runs were on a virtual
machine of 32 AMD EPYC cores and 125 GiB, and had no violations. CPU is in seconds for a million transfers.

| Run | Age p50 | Age p99 | Points a second | Agents | Decoding | Apply | Primary | Agent's peak |
|---|---|---|---|---|---|---|---|---|
| `--size local --for 12s --warmup 4s` | 147 ms | 187 ms | 21.7 | 129 | 44 | 65 | 535 | 122 MiB |
| `--size small --for 12s --warmup 4s` | 122 ms | 282 ms | 22.5 | 542 | 130 | 173 | 553 | 66 MiB |
| `--size local --drain --backlog 300000` | 59,756 a second | | 17.3 | 40 | 12 | 27 | 394 | 126 MiB |

The last two shared the machine with three other labs, on 8 cores each.

Commit 4b3a386 has the same data path. Three `local` runs of 20 s gave a p99 of 314, 190 and 184 ms, and a p50 of 163, 149 and 144.

[docs/performance.md](../docs/performance.md) compares later versions with these.
