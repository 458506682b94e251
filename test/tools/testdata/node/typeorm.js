const { DataSource, EntitySchema } = require("typeorm");

const second = process.argv[2] === "2";
const Card = new EntitySchema({
  name: "Card",
  columns: {
    id: { type: "uuid", primary: true, generated: "uuid" },
    holder: { type: "citext" },
    network: { type: "enum", enum: second ? ["visa", "amex", "jcb"] : ["visa", "amex"], default: "visa" },
    last4: { type: second ? "varchar" : "int", nullable: true },
    version: { type: "int", version: true },
    updated: { type: "timestamptz", updateDate: true },
  },
  indices: [{ columns: ["holder", "network"] }],
});
const db = new DataSource({ type: "postgres", url: process.env.DATABASE_URL, entities: [Card], synchronize: true });

(async () => {
  await db.initialize();
  await db.transaction("REPEATABLE READ", async (manager) => {
    const cards = await manager.save(Card, Array.from({ length: 100 }, (_, n) => ({ holder: "Holder " + n, last4: n })));
    await manager.update(Card, { holder: "HOLDER 1" }, { network: second ? "jcb" : "amex" });
    await manager.remove(Card, cards.slice(90));
  });
  await db.destroy();
})();
