# Sequelize: sync({alter: true}) rewrites every column, and makes its enums in DO blocks.
first() {
	node "$TESTDATA/node/sequelize.js" 1
	synced
	again
}

again() { node "$TESTDATA/node/sequelize.js" 2; }
