# Where the time goes at full size

2027-01-10.

## The question, before any machine was borrowed

The speed work of this release was planned from runs of two to six nodes on one machine. A sync point waits for the slowest of 60, and no build since d7e65c0c has run the main job.
One machine cannot say which phase has the long tail at that size: at `dense` its cores are the bottleneck. So: **at 300,000 transfers a second on 60 nodes a region, which phase sets
the age, how far is the last machine behind the rest, and what are the machines doing meanwhile?** And what gives way first when the load rises further?

The smallest cluster that answers it has 60 primaries of 6 cores, 60 standbys of 4, 15 generators and four machines for etcd and the coordinators. A few minutes of load are enough.
