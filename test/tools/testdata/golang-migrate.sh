# golang-migrate: several statements in one message, a version table that it truncates, and a migration that fails.
first() {
	echo "CREATE TABLE mandates (id serial PRIMARY KEY, iban text); INSERT INTO mandates (iban) SELECT 'DE' || n FROM generate_series(1, 200) n;" >1_mandates.up.sql
	echo "ALTER TABLE mandates ADD country text; UPDATE mandates SET country = left(iban, 2);
		ALTER TABLE mandates ADD CONSTRAINT known CHECK (country IS NOT NULL) NOT VALID; ALTER TABLE mandates VALIDATE CONSTRAINT known;" >2_country.up.sql
	echo 'ALTER TABLE mandates DROP country;' >2_country.down.sql
	echo 'ALTER TABLE mandates ADD never int; CREATE UNIQUE INDEX ON mandates (country);' >3_fails.up.sql
	"$TOOLS/gotools" migrate to 2
	if "$TOOLS/gotools" migrate to 3; then fail 'the third migration should have failed'; fi
	"$TOOLS/gotools" migrate force 2
	again
}

again() {
	for version in 1 2; do
		synced
		"$TOOLS/gotools" migrate to $version
	done
}
