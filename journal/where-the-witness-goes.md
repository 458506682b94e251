# Where the witness goes

2027-01-10

**The question.** A sync point counts once a second site has it, so its age includes the round trip from the standby to the nearest other member of etcd. What does a nearer witness gain, and what does it cost? `bench --witness-rtt` moves it along the line between the regions.
