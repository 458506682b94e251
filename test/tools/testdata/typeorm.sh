# TypeORM: synchronize replaces an enum by renaming it, and drops and adds a column whose type has changed.
first() {
	node "$TESTDATA/node/typeorm.js" 1
	synced
	again
}

again() { node "$TESTDATA/node/typeorm.js" 2; }
