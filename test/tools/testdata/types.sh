# Extensions that bring types and index methods: hll, tdigest, ip4r, semver and rum.
first() {
	for name in hll tdigest ip4r semver rum; do admin -c "CREATE EXTENSION $name"; done
	# The values in unit's own table are parsed by looking up its other rows, so no standby could store them.
	refusal=$(admin -c 'CREATE EXTENSION unit' 2>&1) && fail 'unit was not refused'
	[[ $refusal == *'without other rows of the same table'* ]] || fail "$refusal"
	app -c 'CREATE TABLE measures (cards hll, latency tdigest, network iprange, version semver, words tsvector)' \
		-c 'CREATE INDEX ON measures USING rum (words)' -c 'CREATE INDEX ON measures USING gist (network)' -c 'CREATE INDEX ON measures (version)'
	again
}

again() {
	app -c "INSERT INTO measures SELECT hll_add_agg(hll_hash_integer(n)), tdigest(n / 7.0, 100), '10.0.0.0/8', '1.2.3-rc.1', 'paid late' FROM generate_series(1, 5000) n"
	synced
	app -c "UPDATE measures SET version = '2.0.0', cards = cards || hll_hash_integer(0)"
}
