# PostGIS: types, indexes and columns that read the extension's table of reference systems, and its topology extension,
# whose script changes the database's search_path.
first() {
	admin <<-'END'
		CREATE EXTENSION postgis;
		CREATE EXTENSION postgis_topology;
		INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (990001, '+proj=merc +datum=WGS84 +units=km');
	END
	synced
	app <<-'END'
		CREATE TABLE terminals (id serial PRIMARY KEY, place geometry(Point, 4326), surveyed geography(Point, 4269));
		CREATE INDEX ON terminals USING gist (ST_Transform(place, 3857));
		CREATE INDEX ON terminals USING gist (ST_Transform(place, 990001));
	END
	admin -c "SELECT topology.CreateTopology('regions', 4326)"
	again
}

again() {
	app -c "INSERT INTO terminals (place, surveyed)
		SELECT ST_Point(n / 100.0, 50, 4326), ST_Point(-n / 100.0, 40, 4269) FROM generate_series(1, 1500) n"
	# A reference system, and in the same transaction so many values in it that they would be applied first.
	admin -c "CREATE TABLE IF NOT EXISTS surveys (place geography)" -c "DO \$\$ DECLARE own int := 990002 + (SELECT count(DISTINCT ST_SRID(place)) FROM surveys); BEGIN
		INSERT INTO spatial_ref_sys SELECT own, 'ours', own, srtext, proj4text FROM spatial_ref_sys WHERE srid = 4269;
		INSERT INTO surveys SELECT ST_Point(n / 100.0, 40, own) FROM generate_series(1, 2000) n; END \$\$"
	synced
	admin -c "SELECT topology.TopoGeo_AddPoint('regions', ST_Point(random(), random(), 4326))" -c 'ALTER EXTENSION postgis UPDATE'
	expect t 'SELECT count(*) > 0 FROM terminals WHERE ST_Transform(place, 3857) && ST_MakeEnvelope(0, 0, 1e6, 1e7, 3857)'
}
