# pg-boss: each queue is a partition, which its functions create, attach and drop.
first() { again; }

again() {
	node - <<-'END'
		const PgBoss = require("pg-boss");
		(async () => {
		  const boss = await new PgBoss(process.env.DATABASE_URL).start();
		  for (const queue of ["receipts", "passing"]) await boss.createQueue(queue);
		  await boss.insert(Array.from({ length: 50 }, (_, n) => ({ name: "receipts", data: { n } })));
		  const jobs = await boss.fetch("receipts", { batchSize: 40 });
		  if (jobs.length !== 40) throw new Error(`fetched ${jobs.length} jobs`);
		  await boss.complete("receipts", jobs.slice(5).map((job) => job.id));
		  await boss.fail("receipts", jobs.slice(0, 5).map((job) => job.id));
		  await boss.maintain();
		  await boss.deleteQueue("passing");
		  await boss.stop({ graceful: false });
		})();
	END
}
