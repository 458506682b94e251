const { Sequelize, DataTypes } = require("sequelize");

const second = process.argv[2] === "2";
const db = new Sequelize(process.env.DATABASE_URL, { logging: false });
const Wallet = db.define("Wallet", {
  id: { type: DataTypes.UUID, defaultValue: DataTypes.UUIDV4, primaryKey: true },
  owner: { type: DataTypes.STRING, unique: true },
  balance: { type: second ? DataTypes.DECIMAL(14, 2) : DataTypes.INTEGER, defaultValue: 0 },
}, { paranoid: true });
const Movement = db.define("Movement", {
  kind: DataTypes.ENUM(second ? ["credit", "debit", "fee"] : ["credit", "debit"]),
  ...(second ? { labels: DataTypes.ARRAY(DataTypes.TEXT) } : { note: DataTypes.TEXT }),
}, { indexes: [{ fields: ["kind"] }] });
Wallet.hasMany(Movement);

(async () => {
  await db.sync({ alter: true });
  await db.transaction(async (transaction) => {
    const [wallet] = await Wallet.findOrCreate({ where: { owner: "ada" }, transaction });
    await Movement.bulkCreate(Array(100).fill({ WalletId: wallet.id, kind: second ? "fee" : "credit", note: "n" }), { transaction });
    await wallet.increment("balance", { by: 100, transaction });
  });
  await (await Wallet.create({ owner: String(Math.random()) })).destroy();
  await db.close();
})();
