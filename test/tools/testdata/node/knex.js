const migrations = {
  refunds: {
    up: (db) => db.schema.createTable("refunds", (t) => {
      t.increments();
      t.enu("reason", ["fraud", "duplicate"], { useNative: true, enumName: "refund_reason" });
      t.integer("cents").checkBetween([0, 100000]);
      t.timestamps(true, true);
    }),
    down: (db) => db.schema.dropTable("refunds"),
  },
  totals: {
    up: (db) => db.schema
      .alterTable("refunds", (t) => t.bigInteger("cents").notNullable().alter())
      .createMaterializedView("refund_totals", (view) => view.as(db("refunds").select("reason").sum("cents").groupBy("reason")))
      .raw("CREATE UNIQUE INDEX ON refund_totals (reason)"),
    down: (db) => db.schema.dropMaterializedView("refund_totals"),
  },
};
const db = require("knex")({
  client: "pg",
  connection: process.env.DATABASE_URL,
  migrations: {
    migrationSource: { getMigrations: async () => Object.keys(migrations), getMigrationName: (name) => name, getMigration: async (name) => migrations[name] },
  },
});

(async () => {
  const step = process.argv[2];
  await db.migrate[step]();
  await db.batchInsert("refunds", Array.from({ length: 100 }, (_, cents) => ({ reason: "fraud", cents })), 30);
  await db("refunds").insert({ id: 1, cents: 7 }).onConflict("id").merge();
  if (step === "latest") await db.schema.refreshMaterializedView("refund_totals");
  await db.destroy();
})();
