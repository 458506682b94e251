# GORM: AutoMigrate from one model to the next, associations, upserts and soft deletes.
first() {
	"$TOOLS/gotools" gorm 1
	synced
	again
}

again() { "$TOOLS/gotools" gorm 2; }
